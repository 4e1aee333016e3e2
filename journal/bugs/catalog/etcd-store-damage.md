# One changed bit in etcd's store deleted a run

A model that was testing release 0.3.1 changed one bit in one control node's `member/snap/db` while the hall was down. That node read "delete run 2" as "delete run 3". It answered differently from the others, and the storage nodes that followed it removed run 3.

Nothing checked the values that etcd gave back from its store. Entries and snapshots now end with a CRC32C and a mark (`sealed_value.h`). A node that reads a bad one sets its data aside and goes on as if it had lost its disk, so even a hall with one control node mends itself from the copies.
`test_a_changed_bit_in_etcds_store_is_not_believed` shows it.

**Cost.** 16 bytes an entry.

**Left open.** Values of earlier releases have neither checksum nor mark, and pass unchecked until the next snapshot replaces them. Damage to both passes for such a value, which then fails to decode.
