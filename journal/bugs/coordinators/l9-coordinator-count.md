# L9: another number of coordinators hid the documents

Found by the independent test of 0.3.0. After `cluster init` with three coordinator hosts in place of one, or the reverse, the cluster was
ready without its catalog, groups and saved results. The next change of a document deleted the saved rows as unused.

One coordinator stores its state in `state/cluster-state`, three in `raft/`. Each ignored the other's files, while both share `state/attachment-*`.

A coordinator now refuses to start if its directory has only the other store (`StoreLayout`). With three, the other two wait for it, so nothing starts
empty. The message names the way to change the number: backup, empty directories, restore.

An earlier release may have left both stores. Such a directory opens with the configured one, and the other is renamed to `*.unused-ID`, so that
the next change is refused too. Converting the store was rejected: from three to one, the remaining disk may lag, and nothing could tell.

The same cause elsewhere: a state that is missing beside attachments is refused ([L14](l14-lost-coordinator-disks.md), [L16](l16-raft-log-discarded.md)).

Cost: none. Test: `StoreLayoutTest`.
