# Scrubbing a query node's files

Segments were verified only at load, and quantized codes and spill files never. The kernel can evict a page and read it back
changed. A wrong vector gives a wrong distance, and a wrong code silently loses a hit.

| Option | Assessment |
|---|---|
| Verify on each read | The only one without a window, but a second pass over the codes in every scan. Not built or measured |
| Lock the pages in memory | A node could then hold no more than its memory |
| Reread files with direct I/O | Also finds damage under a cached page, but needs a descriptor for each unlinked file |
| Reread through the mapping, at a limited rate | Chosen. It checks the bytes that searches get, for all kinds of file, and costs no I/O for resident pages |

Each range gets a CRC-32C: for codes and spill files from the bytes before they are written, and for a segment in an extra
pass at load. Damage can still be served until the next pass.

Replacing only the damaged segment looked sufficient, but the key index compares stored keys. An overwrite that met a
damaged key would have left two live rows for good. The whole replica is discarded instead.
