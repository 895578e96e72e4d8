# Documents for a stranger

## The problem

The guides read as a laboratory notebook. The page on capacity had 4,600 words, mostly tables of runs from many commits, and did not say what to buy.
The page on the promises had 4,400, of which about half were past runs of the witness. The README showed no line of a game, named no alternative, and had 11 rows of figures.
Nothing explained a shard or a filler before using the word, and the pages cited a tag, `baseline`, that did not exist.

## What we chose

| Question | Options | Choice |
| --- | --- | --- |
| What becomes of old runs? | Summarise them; leave them to git's history; move them | They moved whole to [reports](../../reports/README.md), in their old words. A summary is where failed runs get lost |
| How do pages stay short? | A rule in CONTRIBUTING.md; a test | A test in `xtask/tests/tidy.rs`. It also keeps the book's contents complete, and the README's `step` equal to code that compiles |
| Where do speed figures stand? | Wherever they help; in three places | The README, and the pages on performance and capacity. Every further copy is one more to go stale |
| What is the moving picture? | A recording of the browser game; a drawing by hand; a drawing of a trial's record | The record. In the game a failover looks like nothing at all, which is the point but shows nothing. The SVG has 12 KB, where one screenshot has 130 |
| What is the book built from? | `docs/` alone; the whole repository | The whole, because the guides link to the journal, the reports and the source, and those links would break |

Two trials were recorded for the picture, each with 24 players and 4 servers on a busy machine. It computes its pause from the record by itself. In the first trial it agreed with the lab, at 304 ms.
In the second it showed 326 ms where the lab said 337, because it let any state end a pause, even a repeated one. It now waits for a newer state. The committed picture is of the second trial, a development build of `da53319`.

"Quarantine" had two meanings: a player on whom the game had failed, and files that a worker could not read. The second is now "set aside", in the code, the directory, the metric and the alert. Older entries here use the old word.

## What came of the limit

The test's limit of 2,000 words a page did not make pages say less. It made them cryptic, and spread recovery over seven. It is gone, and only the README has one.

Nor did rereading find what was wrong with the steps for deployment. [Following them](../../reports/following-the-manual.md) on fresh machines under systemd found thirteen faults.
The lab had hidden those of etcd and patroni, because it starts both by itself.

## The table of alternatives

We ran none of the four, so the README compares what they are for, and not their speed. The facts are from each project's own documentation, changelog or forum.
A cell that says "you write it" or "up to you" means that we found no such feature there, which is weaker than finding one. That Colyseus's rooms and Nakama's matches end with their server follows from each living in one process's memory.

One source would have misled us. A copy of Colyseus's FAQ says that it has no client prediction, but the changelog of 0.18 adds it.
