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

## The rewrite for release 0.8

The manual had grown to 96,000 words in one folder. A studio that tried it found it right, but long, and a review of its design found that each mended bug had become a clause in a guide.
It now has a folder for each kind of reader. One commit only moved the pages, so that the history of each stays readable. The old text of every page is at `7bf676cd`.

These are the pages for a game's author, as `wc -w` counts them, code and tables included:

| Folder | Before | After |
| --- | --- | --- |
| start | 2,990 | 2,850, with a new page for the demo |
| concepts | 3,720 | 3,380 |
| build, without contact and riding | 16,000 | 7,040 |
| test | 12,710 | 4,140 |
| the glossary | 2,010 | 1,240 |

Not all of the difference was deleted. About 6,900 words stand elsewhere: 4,600 in four pages of the internals, 1,800 beside the source of Skyreach, the gateway and the benches, and 500 in the operator's page on view servers.

| Question | Options | Choice |
| --- | --- | --- |
| Who describes a flag? | A table in the guide; `--help` | `--help`. The guides' tables repeated it nearly word for word. A guide now lists only the flags that a task needs |
| Who describes a scenario? | A row each in the list; its file | Its file's `description`. The list groups the names by what they test, which took it from 1,770 words to 510. Its test still demands every name |
| How much of Puck does the tutorial quote? | All of it; what it explains | What it explains, since `cargo surefoot new` writes the rest. The test still holds each block to its file |
| Are the promises shortened? | Reword them; leave them | Every row stands as it was. A shorter sentence is too easily a weaker one, so only the prose around them changed |

Running the examples found two that were wrong. The page on rewinds tested them with Skyreach's lab, which refuses, since Skyreach has no world time. The tutorial said to kill the servers "that `up` lists", but `up` shows one process, and only on a terminal.

### The operator's pages, and the changelog

| Pages | Before | After |
| --- | --- | --- |
| operate, without view servers | 16,650 | 10,050 |
| recover | 7,200 | 5,000 |
| the API, the configuration and performance | 7,220 | 4,680 |
| the changelog | 7,320 | 2,400 |

About 1,200 words moved to two pages of the internals and to the page on security. Recovery shrank least, because every step that keeps an operator from losing data stayed.
The changelog's lists of mended bugs are gone, since [each has its page](../bugs/README.md). So are rows that only said how a behaviour had changed, where a user has nothing to do.

| Question | Options | Choice |
| --- | --- | --- |
| How are releases named? | By commit; numbers in the documents alone; numbers in the crates too | In the crates too, so that `--version` and a package's name agree with the manual. That costs an existing game one `sed` at its upgrade |
| How many pages has the runbook? | Two, by subject; one | One. An operator arrives by an alert's link, and never reads it through |
| Who lists the metrics? | A table of all; `/metrics` itself | `/metrics`, which describes each. The page says which series answer which question |
| Where do the costs of zones and of three followers stand? | Beside their steps; with capacity | With capacity, so that a new measurement changes one page |

We ran the rehearsal as it is written, and the upgrade from 0.7 in three ways, with four servers of Skyreach, `surefoot store` and no client: by a patch, by a patch that was taken back, and by a stop of all.
That showed four things which the changelog had not said. A relay of 0.7 cannot reach the new servers. The commands of 0.7 cannot read the new status. A view server needs the old program staged too, or it exits when a patch is taken back. And after a stop of all, an old view server runs on but reads no frames.
Checking the arithmetic also found a stale bill: the page on capacity priced 114 TB at $8,000, which at its own $0.05 a gigabyte is $5,700.
