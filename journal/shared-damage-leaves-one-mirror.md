# A block that is damaged on every mirror leaves the file with one usable mirror (open)

- **Found by** the independent test of the repair's fixes. No byte was wrong. 4edff959 has the first case too; the second was not run on it.
- **First case** (`ds/shared-damage-leaves-one-usable-mirror`): a server is down during a write, and returns. Damage to another block of the remaining mirror then gives `EIO`, although two online servers have that block intact.
- **Second case** (`ds/shared-damage-blocks-writer-after-revert`): one disk is reverted, and there is no spare server. Writes to intact blocks still waited after 60 s.
- **Cause, by reading:** a copy from a damaged source never makes its target complete, and blocks are taken only from complete mirrors.
- **No fix has been tried.** The candidate is to publish an exhausted target as complete, with the same damaged blocks.
