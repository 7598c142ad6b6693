# The mount helper kept a dead mount whose path had a trailing slash

**Found by** an independent test of the clients.

**Cause.** For such a path, `realpath -e` checks that it is a directory, which a dead mount cannot answer. The helper resolves no other path of the user.

**Fix.** It removes the slashes first, at no cost.

**Test.** `client/trailing-slash-keeps-dead-mount` failed 1 of 1 runs before, and passed 2 of 2 after.
