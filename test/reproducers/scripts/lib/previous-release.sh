# Builds release 573aadc as $previous_program.
previous_program=$scratch_directory/bin/previous-mirrorfs
mkdir "$scratch_directory/previous"
git archive 573aadc | tar -x -C "$scratch_directory/previous" || fail "commit 573aadc is not in the repository"
go build -C "$scratch_directory/previous" -o "$previous_program" ./cmd/mirrorfs || fail "the build of 573aadc failed"
