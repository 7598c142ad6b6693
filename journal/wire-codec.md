# XDR codec and NFS message types

## Problem

The client, the metadata server, the data server and the durable records all need XDR. The codec is on the path of every call, so it must not copy a 1 MiB payload, and it must bound what a peer can make it allocate.

## Options

| Option | Assessment |
|---|---|
| Types generated by `buildbarn/go-xdr` | They read from an `io.Reader`, so every payload is copied, and they lack RFC 8276. Used as the independent implementation in tests. |
| Reflection | Unions need per-type code anyway. Not built. |
| One encoder and one decoder per type | Twice the code, and the two can disagree. Not built. |
| One `CodeXDR` method for both directions | Chosen. It costs one branch per field. |

`BenchmarkOpenCompound` encodes and decodes the request and the reply of SEQUENCE, PUTFH, OPEN, GETFH, ACCESS, GETATTR and LAYOUTGET in 4.4 µs with 16 allocations (one run, on a loaded machine). The transport costs about 50 µs of CPU for the same call ([rpc-transport.md](rpc-transport.md)), so the codec was not optimized further.

## Decisions

- **Limits apply to encoding too.** Otherwise a durable record could be written that no restart can read. `xdr.Marshal` panics on such a value; the RPC layer returns an error or SYSTEM_ERR.
- **Byte slices alias the input, strings are copies.** Names and owners become map keys, so they are strings. Filehandles and data are used once.
- **A decoder allocates array elements only if the remaining input can hold them**, at 4 bytes each.
- **Names decode up to 64 KiB**, so that the server answers NAMETOOLONG and not BADXDR.
- **An unknown attribute is not a decoding error.** Its length is unknown, so all values are skipped and only the mask is kept; the server answers ATTRNOTSUPP. A `Bitmap` is four words, and a higher bit maps to bit 127, so it still counts as unknown.
- **Result types exclude the status.** The five results with data on failure (SETATTR, LOCK, LOCKT, LAYOUTGET, GETDEVICEINFO) are handled in one function, which supplies a zero value. A generic error path therefore cannot produce a malformed reply.

## Verification

A round trip cannot detect two swapped fields when one method serves both directions. Each operation therefore has a sample whose expected bytes are listed field by field, and `go-xdr` must decode and re-encode those bytes unchanged. `go-xdr` does not check the RFC 8435 bodies, which it treats as opaque, or the RFC 8276 operations. The former were compared with the XDR in the RFC. The text of RFC 8276 was not available for comparison.
