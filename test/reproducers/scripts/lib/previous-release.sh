# Builds the previous release as $previous_program.
previous_commit=${previous_commit:-ca1c134a}
previous_program=$scratch_directory/bin/previous-mirrorfs
mkdir "$scratch_directory/previous"
git archive "$previous_commit" | tar -x -C "$scratch_directory/previous" || fail "commit $previous_commit is not in the repository"
go build -C "$scratch_directory/previous" -o "$previous_program" ./cmd/mirrorfs || fail "the build of $previous_commit failed"
