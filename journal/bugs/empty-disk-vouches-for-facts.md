# `empty-disk-vouches-for-facts`

Mended. A server with an empty disk counted among those who knew of no later fact. So an old store was believed, although a witness with its disk was only away.

A tester, a model, found it with real processes.

## How it showed

Two servers of three confirmed that a door was shut. One of them and the store lost their disks, and the other was killed. The first and the third then gave the door as open, in 2 runs of 2.

## Cause

`get_informed` (server/src/facts/seen.rs) counted every answer, and a missing file read as "has seen nothing".

## Fix

A server now says whether it remembers all that it has witnessed. It does if its process has been informed, or if the last process remembered and sealed the disk. The seal is the one that it needs to vouch for the coordinator, so an old disk counts as an empty one.
A file marks a disk whose process does not remember, since that process may seal it too.

One that does not remember counts as absent, unless every member has answered.

## Tests

`witnesses_that_have_lost_their_disks_do_not_vouch_for_an_old_store` fails if every answer counts. With the fix, the tester's script got 503 from both servers.

## Cost

After a crash of all, facts need every server back, or retired, or the operator's word. Before, most sufficed. An answer between servers has one more field.
