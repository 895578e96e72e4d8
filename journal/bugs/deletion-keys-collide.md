# `deletion-keys-collide`

Mended. Two deletions whose keys were not UTF-8 could count as one. The second got 204, and deleted nothing.

A tester, a model, found it with real processes. The query's parser made U+FFFD of both `%FF` and `%FE`.

Every route of the API now refuses such a query with 400, in the layer that mends [`ignored-keys`](ignored-keys.md), which also has the test.
