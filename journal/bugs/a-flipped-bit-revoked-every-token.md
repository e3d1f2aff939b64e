# A flipped bit revoked every token

**Found by** an outside check of the folders.

**How it showed.** After one bit of `revoked-0` was flipped, the next start of a cluster on one machine revoked every token.

**Cause.** Any other content than the file's own creation counted as that of a copy.

**Fix.** The content has a checksum. A damaged file counts as a missing one, so the other signs of a copy decide, and the host writes it anew. `checked_json` would not do, since it passes a file whose checksum's name is damaged.

**Cost.** None.

**Test.** `test_a_flipped_bit_leaves_the_word_to_the_other_signs_of_a_copy` flips each bit in turn.
