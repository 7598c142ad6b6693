# A damaged witness record was never replaced

- **Found by** the independent test of the operator's tools.
- **Symptom:** `ok-to-stop` approved a member and a data server, and the remaining members elected no leader.
- **Cause:** a witness with a damaged record refused every call for it, including the writes that would have replaced it.
- **Fix:** a write replaces a damaged record, and the server logs it. A read is still refused until a leader has written its
  exclusion, which the leader now repeats each minute. A damaged sequence record is replaced by its subject's next number, and the
  MDS does not wait for it.
- **Rejected:** treating the record as empty. It could then certify an excluded member.
- **Cost:** one call to each witness a minute.
- **Tests:** `TestDamagedWitnessRecordGivesNoAnswer`, `TestDamagedRecordGivesNoAnswerUntilItsSubjectReplacesIt`. The script
  `operator/stop-approved-despite-damaged-witness` failed 1 of 1 runs before, and passed 1 of 1 after.
