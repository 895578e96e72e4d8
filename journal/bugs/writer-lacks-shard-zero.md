# `writer-lacks-shard-zero`: one cut link fails a fifth of all changes of facts

Mended. A tester, a model, found it on real servers at `04a29ea8`. `5205a21d` did not have it.

## How it showed

Server 1 could not reach shard 0's leader. Of 100 changes a second through three other servers, 20 to 43% got 503.

## Cause

A change that loses a race goes to the writer, which also had to confirm it.

## Fix

The writer tries to confirm for 60 ms, and otherwise answers with the verdict and the tip. The server that was asked then confirms that.

A writer that only commits would be simpler. But every other server would then write the store's marker, and race the writer for the head. That was judged on paper.

## Tests

The story `facts` ends some runs with this fault (`testing/sim/src/keepers/trials.rs`, `cut_writer_from_shard_zero`).

## Cost

The writer's answer to other servers has a new form. Under such a cut, a change that is passed on takes 60 ms more.
