# `from_id` matched a point's name, and `(meter)` was read as kilometres

**Found by.** An outside check of the files, among its leads.

**How it showed.** On a map where one point's id was another's name, lines joined the wrong points. A length named `Route (meter)`
was a thousand times too long.

**Cause.** Names were always tried before ids, and only the English plurals of units were known.

**Fix.** Under a heading that ends in `id`, ids come first. The singulars and some other languages' words are units too.

**Cost.** None.

**Test.** The last two in `tests/networks/test_ordinary_lists.py`.
