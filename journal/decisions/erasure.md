# Erasing a receipt

## Problem

A void takes a receipt out of the counts, but its items stay in the log, an overwrite or an expiry ends its tombstone, and the hash chain covers each payload's size and checksum, so no payload can simply change.

## Options

| Option | Result |
|---|---|
| Insert the batch again without the receipt, and reclaim the old one | Not built. Corrections name a batch by its sequence and its baskets by their indexes, which is why a corrected batch cannot be relocated either. |
| A payload of the original size whose checksum is forged | Not built. The batch without the receipt need not compress to fewer bytes. |
| Encrypt each receipt, and delete its key | Not built. A key for each basket outweighs the basket, and ends compression across baskets. |
| **Keep the record, and let each node replace the payload by one with its own checksum** | Built |

## Design

- **The record.** For each date with the id, the primary searches every payload that it has: live, retained, overwritten, staged and expired. It then logs an empty batch with the id's hashes, the baskets'
  locations, and a removal of those still in the window. Each date is one command, so other writes wait for one date's search. A retained batch is reinserted for that record and retained again; a staged part is expired.
- **Ids.** Field names and padding may differ between dates, and a batch of 0.4.0 names no fields. A stored id with the same values under other names, or in an unknown order, is not erased, and the request [fails with it](../bugs/security/s271-erasure-misses-ids.md).
- **Permanence.** That record is in no partition, so no expiry, overwrite or retention selects it, and it is relocated like any old batch. It covers only its own date: tills reuse numbers, and blocking an id on future dates would drop other customers' sales in silence.
- **The sweep.** Each node rewrites the segments with a named basket, with any payload that expired before the erasure, or with bytes that its index does not refer to. The copies keep different expired payloads, so the primary cannot name those.
  The sweep stores no state: a start or a repair repeats it, which covers old disks and a peer that has not swept yet. A node is not ready until it has, and a backup sweeps its own copy.
- **The payload** keeps every index and id, and a copy of another basket stands for the erased one, so that no reader of ids, tags or revisions changes. Reading a position at which that basket was in the window
  is refused like reclaimed history. The payload is padded to its original size, because a scan skips that many bytes after a corrupt one.
- **Checkpoints** name rare items, so their file names carry the last erasure, and the sweep deletes the others.
- **The reply** waits for every node that answers. It fails if one has an archived log, which only an operator deletes. It outwaits the [lease](../bugs/security/s704-files-that-erase-misses.md) of the others.

*Cost.* The difference across an erasure usually cannot be read, so the site counts its window once for each tier. The search decodes every payload with ids. Neither is measured on a large window.

## Limits

- The id stays, in the payloads and as hashes; one of several unnamed values also stays in the record. So do the batch's content hash and checksum, which can confirm a guess of the items, and any tag value in the batch's dictionary.
- A load without ids, or with another date or other id fields, cannot be recognized. Baskets without ids cannot be erased.
- An id of several values that was stored without field names is recognized in a load with names only while its date has an adoption. Otherwise `3,5` may be till 3's receipt 5 or till 5's receipt 3, and the site's bytes are equal in both cases.
  Skipping both would drop another customer's sale for good, so the load [is refused](../bugs/loading/l526-receipt-keys.md) until a second `erase` with the names decides.
- A receipt that only another node's expired payload holds is reported as absent, but [removed](../bugs/security/s1202-batch-that-only-a-peer-holds.md). Its id is not kept out of later loads.
- Deleting a file does not overwrite its blocks. Counts at the coordinators (the reply log has the difference across the erasure), saved results and earlier backups are not changed, and `restore-site` from an earlier backup undoes the erasure.

## Evidence

`ErasureTest` decodes every frame of every file. `ErasureSimulationTest` mixes upserts, overwrites and erasures with power losses inside rewrites and with old, empty and corrupt disks, and compares each node with a model; 400 seeds pass.
`EraseCommandTest` uses real processes with warm tiers, checkpoints, a spare that is off, and a backup.
