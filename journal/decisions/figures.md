# Figures, and fewer views

An NPC had to be a logged-in client. 500 of them took 1.2 server cores, and in a crowd of them a player 10 m away was out of view. A client could not ask for fewer views, and rules in C had no `appearance` or `may_see`.
[The report](../../reports/figures.md) has every run.

## A source posts its whole list to any server

The options below were weighed on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| Send to view servers | Each source would need the division into tiles, in its own language, and would have to follow it as view servers come and go |
| One long stream | It has no answer for each list, so no clear refusal, and a dead machine goes unnoticed. Many HTTP clients cannot stream a body |
| Changes only | A server that restarts, or a source that moves, needs the whole again. That is a protocol of recovery |
| **The whole list each time** | It costs bytes. But every failure has the same cure: the next list |

- **The source dates each list.** Dated on arrival, a list that lay in a frozen server's socket would pass for the newest.
- **A list ends 2 s after its date, and not after its arrival.** Otherwise a late list outlives the empty one that replaced it. Planted as a bug, that is caught at seed 46.
- **2 s, and not the 1 s first planned,** so that a source can time out on a few dead servers first.
- **`may_see_figure` defaults to `may_see`.** With a default of yes, a game with instances would show each dungeon's wolves in all the others.
- **A figure on which the rule crashes for everybody bars all figures.** Barred singly, 300 faulty figures would cost 300 restarts, and the players their views.

## Figures are not in the frames

[The plan](world-plan.md) put them there. But frames repeat everything 20 times a second, twice for each list, and 100,000 figures would delay every player's position.
A frame carries only a revision. A view server that sees a new one asks for the lists since its last, and indexes them on a thread of its own.
A game without figures pays one byte in a frame, and makes no request. Its CPU was within the spread of the build before.

## No datagram says that there are none

Empty datagrams would double a client's packets in every game. Sending just a few after the last figure fails when they are lost, or when the client moves to another view server.
So the client takes two views with no figures between them to mean none. That is one view later than for a player.

## Fewer views are an interval

The plan had a count of views to skip. A client does not know the server's rate, so it could then neither choose a rate nor know how late to draw.
It asks for a least interval instead, and adds the same to its delay and its time-outs. Two intervals of delay would hide a lost view, but at one view a second, others would be 2 s late, and near the end of what a rewind can reach.

## What a list costs

The guess was 0.4 µs for each figure. It was 1.05 µs, a sixth of each worker's core at 100,000 figures on six servers, and one trial of three missed T4. Profiles showed:

| Where | Share of the HTTP threads | Now |
| --- | --- | --- |
| `hex`, byte by byte | 8% | One `from_str_radix` |
| The path to each value, kept for an error's message | over 10% | Only a bad list is read again that way |
| Three `String`s for each figure, and their UTF-8 checked again | about 10% | Visitors, on text that is checked once |
| A hash set, to find an ID that is there twice | 9% of what was left | A sort |
| Eight divisions and four look-ups, to find who can see it | 7% of what was left | Two and one |

These were made together, and timed only on a shared machine, so no ratio is claimed. Three trials of three passed afterwards.
Most of the rest is `serde_json`'s own scanning. A binary form of the list, or reading on a thread that yields to the workers, would be next. Neither was tried.
The view server builds its whole tree again for each round with news, which is about half a core at 100,000.

## Mistakes

The lab gave all its sources the client of one server. The small trial passed because the kill missed that server, and only the large one showed it. The lab's test now demands that the kill is felt.
