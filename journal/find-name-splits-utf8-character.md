# A pattern matched from the middle of a UTF-8 character

**Found by.** The independent test of the operator's tools.

**Symptom.** `*[!é]` matched `café`, in `find --name` and in `cp --exclude`.

**Cause.** `path.Match` advances a `*` by bytes.

**Fix.** `platform/namepattern` advances by characters, and leaves each single element to `path.Match`. A regular expression cannot hold a name that is not UTF-8. The cost was not measured.

**Test.** `operator/find-name-splits-utf8-character`.
