# Spellings of a failure domain

Names were compared bytewise. With `rack1` and `rack1 `, 9 of 30 files had both mirrors in one rack, and the cluster was `Healthy`.

| Option | Verdict |
|---|---|
| Trim white space | Misses `Rack1`, `rack-01` and a no-break space. |
| Refuse a server whose name resembles another | Safe, but an upgrade would take running servers out of service. |
| Store a canonical form | `status` would show names that nobody typed. |
| Map each spelling to the first one at admission (kept) | All other code still compares bytes, and the existing scan moves misplaced mirrors. |

A wrong merge only narrows the placement, whereas a wrong split loses data with one rack. So the key ignores case, white space, punctuation and
leading zeros. It keeps the boundary between two numbers, because `1-11` and `11-1` differ.

The first version mapped a name of only punctuation to the empty domain, and counted two spellings twice at the start of the MDS. A review found both.
