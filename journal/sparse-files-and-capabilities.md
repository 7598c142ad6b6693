# fallocate, holes, RENAME_NOREPLACE and user namespaces

glibc emulated `posix_fallocate` with a write to every block, `cp` expanded sparse files, `renameat2` gave EINVAL, and
root in a user namespace could not write to its own directory of mode 555. The rejected options below were not built or measured.

## fallocate

A `stat` and a truncate on the client would cut another host's append. A zero byte written at the end could overwrite
one. So the MDS serves ALLOCATE on the path of a truncate: it recalls the writer, and compares the sizes under the file's lock.

A truncate to the larger size is not enough either. The mirrors can be longer than the recorded size until their
verification, if a layout commit was lost. The extension therefore passes no length to the mirrors. ALLOCATE has a
replay record, because a repetition after another host's truncate would extend the file again.

A log-structured store cannot reserve space for overwrites, and the emulation's writes reserved none either. Linux
therefore gets ALLOCATE too. `FALLOC_FL_KEEP_SIZE` would do nothing, so it fails.

Two mistakes were found afterwards. Linux takes the change attribute after its ALLOCATE as its own change, so it needs the
same increment as after a WRITE. And the first fsx runs proved nothing: without `HAVE_LINUX_FALLOC_H`, fsx silently omits `fallocate`.

## Holes

`cp` and `tar -S` seek only if `st_blocks` is below the size, and tar reads nothing if it is 0. Asking a DS in `stat`
would slow a common path. The count from the verification is exact, but comes too late for a copy right after the close. So the
inode has an estimate, which the verification replaces. The Go client states its byte count as the length of the commit, which
the MDS had ignored. A file without holes or zero blocks stores no further field and causes no further metadata write.

The estimate can only turn holes into data. A hole is reported on the answer of a mirror. Asking from the client would save a hop, but
the client gets no layout both for a file without objects and for one that it must read through the MDS. The MDS can tell them
apart, has the checks of READ, and serves Linux as well.

The kernel does not write dirty mapped pages back before FUSE_LSEEK, so the mount forces that.

## RENAME_NOREPLACE

A LINK and a REMOVE are not atomic and cannot move a directory. A private opcode with the arguments of RENAME shares all of its code and its replay record.

## User namespaces

Sending user 0 after the kernel's check would fail under root squash, give new files the wrong owner, and race with
a chown on another host. The credential carries the capabilities and the mapped ranges instead, and is the key of the client's caches.

The mount caches a thread's credentials for 1 s, and `unshare -r` changes them within that time. Reading `/proc` for
each request would slow all callers, so the mount reads it again only after a refusal, and repeats the request if the credentials differ.
