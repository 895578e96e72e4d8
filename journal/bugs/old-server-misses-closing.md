# `old-server-misses-closing`

Mended. A server of `9f52cbd2` that was cut off from etcd just as an upgrade began stored a fact under the old version after the world had opened. Players then knew a value that nobody had put.

A reader, a model, suspected it, and a developer, a model, reproduced it with real processes. It was what the fix of [`old-server-puts-fact`](old-server-puts-fact.md) had left.

## How it showed

Server 4 is drained, and is cut off from etcd as `patch` starts. The upgrade to version 2 succeeds. A put of 7 through server 4 got 200 and was migrated, so players knew thousands, in 3 runs of 3.

## Cause

`patch` looked for absent old servers only before it closed the world, and a server takes a moment to notice that it is cut off. Afterwards it waited only for those that hold replicas.

## Fix

Once the world is closed, every old server must say that it knows that very record. From then on it refuses changes of facts until it hears of another. Otherwise `patch` opens the world again, on the old build. The facts are fenced only after that, so a change that was under way is either tried or refused.

## Elsewhere

A `patch` that found the world closed already made no such check, and now makes this one.
`--absent-are-stopped` also excused servers that answered. It now excuses only the silent.

## Tests

`so_it_does_one_that_answers_and_has_not_heard_that_the_world_is_closed`, in `crates/server/src/cli/patch/fleet.rs`, tests the rule. The script needs the programs of `9f52cbd2`, so it is not kept.

## Cost

Each patch asks the servers once more before it closes the world. An upgrade asks again afterwards, which takes 0.7 s if a machine is dead.
