# Client profiles

About 60 lines of the MDS compared a client's owner ID with that of Linux, and none said which behavior of Linux it was about.
EXCHANGE_ID now selects a `clientstate.Profile`, a set of traits that are each defined once.

- An enumeration of implementations would only have renamed the comparison.
- An interface with one method for each case would have needed about 40 methods, nearly all empty for the Go client.
- The first release's Go client was recognized by a LAYOUTGET without a minimum length. Without that test, every client but Linux counted as one with
  write-back, and two scenarios failed: their scripted client relies on the recovery of an uncommitted size, as any plain RFC 8881 client may. So an unknown
  implementation name selects a profile without traits. The Go client states no name.
