# One changed bit in a manifest hid trains

**Found by** a model that tested 0.4.0. Another model fixed it.

**How it showed.** With one digit of a `sequence` changed, `open_run` gave 4 of 8 trains and called the folder complete.

**Cause.** The manifest has the checksums of all other files, and had none itself.

**Fix.** Each line ends with a checksum. Older manifests have none, so the reader also looks at module files that a complete manifest does not list, and fails if they have trains that it would leave out.

**Test.** `test_no_changed_bit_of_a_manifest_changes_what_is_read` changes each byte in turn. `test_a_changed_digit_in_a_manifest_hides_no_train_silently` has an older manifest.

**Cost.** About 25 bytes a line. Earlier releases ignore the key, so the format is still 1. Whoever edits a line must remove its checksum.
