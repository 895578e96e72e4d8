# `up` stalled if its last run had ended just after a kill

Mended. `up` brings a killed server back before it stops the cluster.

## How it showed

We pressed **Kill my server**, and stopped `cargo surefoot play` 4 s later. It said that the world was saved. At the next start all 256 shards were stalled, and the page never joined.

## Cause

`up` restarts a server after 5 s, so this one stayed dead and left no seal. After a restart of all servers, [every member must vouch for the coordinator](../decisions/vouching.md), and one that has crashed cannot.
The rule was right, and `surefoot resume` would have ended the stall. But a newcomer meets this in the first minutes.

## Fix

| Option | Verdict |
| --- | --- |
| `up` runs `resume` by itself | Not built. It cannot know that nobody has put a part of its directory back |
| It restarts the server at once, waits until that trusts the coordinator, and then stops all | Chosen. No rule changes |

With two servers dead, or after a crash of the machine, the stall is real and still needs a command.

## Tests

`up_runs_a_cluster_and_keeps_its_world` has a run that ends with a kill, and another after it.

## Cost

Such a stop takes as long as a server's start more, and 10 s at most.
