# Host certificates and TLS

Names, data and filehandles crossed the NFS ports in clear text, and an address was a host's only identity.
The targets for TLS were at most 15% more CPU time for a write, 200 ms more restart stall, and 70% of a stream's rate.

## Decisions

The rejected options were reasoned about, and not built.

| Question | Choice | Rejected |
|---|---|---|
| The authority | Derived from each secret of the cluster key, and cross-signed during a rotation. No server needs another file. | A stored key would spare new certificates at a key rotation. But it would be in every backup, survive the retirement of a leaked key, and have to reach each data server (DS) before its first client. |
| Revocation at a DS | The fence and the read watermark of export changes. A filehandle's MAC covers a hash of the host's name, so it is useless without TLS or on another host. | A revocation list on each DS is a second mechanism with the same limit: it cannot reach a DS that is cut off. |
| Rotation | Filehandles name the host and not the certificate, so no DS connection ends. A client has 5 s to reconnect to the MDS with its new file. | Closing DS connections fails the writes in flight, and each error report is a repair. |
| Forwarders | They relay the records, and the session ends at the leader. They need no code for TLS. | Ending it at the forwarder spares a new leader the handshakes, but compresses the secrets of several hosts together. As built, TLS traffic gains nothing from compression. |
| The transport | `crypto/tls` over a non-blocking descriptor, so the event loop and payload references still work. | The generic `net.Conn` path costs a goroutine for each flush and a copy of each payload. |
| Linux hosts | No layouts with TLS | Linux 6.12 sends clear text to data servers, and no request tells whether a later kernel would not. |

## Mistakes

- Clearing `linux-sync` seemed enough to keep layouts from Linux. But a host that has used pNFS can still get an indirect layout, which
  sends its data to a DS. LAYOUTGET now has its own check. The first test of that check passed without it, which its mutation showed.
- `host revoke --superseded` waited 5 s for clients, which was also the timeout of an operator call.

## The Linux client

`tlshd` 1.0.0 needs `CAP_NET_ADMIN`, which the test guests lack by design, so no kernel mount was tested. Linux 6.12 accepted the
reply to its probe and asked `tlshd` for a handshake. `gnutls-cli`, with the priorities of `tlshd` and the one file as certificate, key and trust
store, completed the handshake and a NULL call, for an address and for a DNS name.

## Costs

All runs shared 32 cores with other work, at load averages of 20 to 130. They need repeating on an idle machine.

| Measurement | Before | Without TLS | With TLS |
|---|---|---|---|
| CPU µs for a saved 4 KiB write, all processes; 60 clients, 3,000 writes/s; the three run at once | 1,038, 944 | 978, 891 | 1,046, 898 |
| The same with 200 clients and 10,000 writes/s, alternating | 1,066, 835, 701 | 1,060, 622, 673 | 755, 840, 1,043 |
| Longest stall in ms at an MDS restart; 1,200 clients, 6,000 writes/s | | 297, 229, 230 | 791, 760, 841 |
| Seconds to write 512 MiB with `cp`, on tmpfs | | 1.08, 0.89, 1.05 | 1.50, 1.38, 1.38 |
| Seconds to read it with `cat` | | 0.64, 0.44, 0.50 | 0.96, 0.91, 0.92 |

- The concurrent runs show 1 to 7% more CPU time, after the handshakes. The alternating ones vary by more than the target; their medians differ by 25%.
  A third concurrent round missed its start time. Three rounds with 200 clients on tmpfs fell behind their rate and are left out; one TLS run of them gave no result.
- **The stall misses its target.** A handshake costs both ends 1.0 to 1.1 ms together (`BenchmarkTLSHandshake`), so 1,200 clients add 1.3 s of CPU time.
  ML-KEM takes 25% of it, X25519 19%, and the two chain checks 14%. Session resumption would save the signatures, and has not been tried.
- **A read stream misses its target**, with 49 to 67%; a write stream has 65 to 76%. One goroutine reads each connection, and now also decrypts.
  AES-GCM takes 21% of the client's samples, and `memmove` 12%.

`bench nightly --tls --faults all --mds-members 3 --duration 40s` found no violation in one run.
