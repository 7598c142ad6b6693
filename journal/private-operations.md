# The client's packages and private operations

**Problem.** Package `client` held the state machines and exported 16 names that only the mount used. LAYOUTCOMMIT encoded two further
operations in special values, and in one of them the offset was an epoch.

**Packages.** The code moved to `clientcore/fsclient`. Aliases for `Client` and `File` came first, but they export every hook and hide the
methods from `go doc`. Both are now defined types with one-line methods, which convert without an allocation. Plain data types
stay aliases, because `FileInfo.Sys` must return a `*client.Attributes`; their comments list the fields.

**Operations.** ANNOUNCE_APPEND and COMMIT_SUPERSEDED have opcodes. `translateLayoutCommit` converts the third release's encoding at dispatch.
A translation in the decoder would change the opcodes in the fingerprint of a stored replay record, and the opcode of the reply.

**Older servers.** A new client would get OP_ILLEGAL only at its first large append. It now compares `nfs4.ProtocolRevision` when it creates
a session, which replaces the tests for single features of earlier servers.
