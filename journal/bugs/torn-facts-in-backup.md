# A backup during play had facts that never existed together

Mended. A backup reads all facts at one position of their log, and `restore --skip-unfit-facts` gets the facts out of a torn backup that exists already.

## How it showed

A tester, a model, had a backend replace the two facts at an altar, 50 times a second, in a game with two slots. `backup` exited with 0, and its file had four facts there.
In a new cluster, every `restore` failed with 409, and none of the 1,002 facts came back.

## Cause

`AdminClient::facts` read page after page, each at its own moment. Facts depend on each other, unlike players.

## Fix

`GET /v1/export-facts` lists them all in one look at a mirror that has caught up with the store. `AdminClient::facts` uses it, so a backend in Rust gets one moment too. The pages of `GET /v1/facts` stay as they are, and the guide says what they give.

A backup also left out the stored facts once a patch had left the game with no slots. The route now reads those from the store.

Nothing in a torn file says which of its facts had been deleted. But the later of two revisions is known, so [the restore's plan](restore-deletes-facts.md) gives the room to the latest, and names the others.
Where the slots suffice, such a file still restores half of a change.

## Tests

`a_backup_has_the_facts_of_one_moment` and `an_earlier_releases_torn_backup_gives_all_the_facts_that_have_room`, in `games/puck/bin/tests/tools/`, each on both stores.

## Cost

The server that answers copies all its facts at once, as it does for a peer that starts. Its own changes of facts wait meanwhile.
