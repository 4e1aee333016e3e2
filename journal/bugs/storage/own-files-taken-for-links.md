# A node took its own files for links

**Found by** a model, in the warnings of a hall that had repaired a lost disk. It also fixed it. No release had it.

**How it showed.** After a repair, `status` said of each node that a link showed its files in its own folder too. Their spare pieces stayed.

**Cause.** The fix of `links-taken-for-copies.md` withholds a promise if the asker's files are in the node's share. But a keeper that has pieces to give up asks itself too.

**Fix.** A node's own request is exempt, at no cost. **Test.** `test_spare_pieces.py`.
