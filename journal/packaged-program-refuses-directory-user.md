# The packaged program refused the names of LDAP users

**Found by.** The independent test of the outside contracts.

**Symptom.** `find --user alice` failed although `id alice` worked, and `du`, `top` and the dashboard showed no name.

**Cause.** Without cgo, `os/user` reads only `/etc/passwd`.

**Fix.** All of them ask id(1), as the MDS does for groups.

**Cost.** One process for each user and hour. Not measured.

**Test.** `operator/packaged-program-refuses-directory-user`.
