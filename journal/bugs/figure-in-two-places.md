# `figure-in-two-places`

Open. With several view servers, a figure that two sources list in far places is shown in both.

A tester, a model, found it with real processes. It takes plain use, with several view servers.

## How it shows

Two sources list the same 16 IDs, kilometres apart. With four view servers, a player at the earlier list's place is shown 5 of them throughout. With two it was 1, and with one, none.

Runs that showed it: 3 of 3, and 0 of 2 with one view server.

## The promise

- A figure that two sources have is shown once, from the later list (docs/figures.md)

## Cause

`deal` (`crates/view/src/figures/sources.rs`) gives a view server only its share of a list, so `Figures::snapshot` does not know that a later list has that ID.

## Proposed cure

None has been proposed.

## Test

[Its script](../../testing/reproductions/views/figure-in-two-places.py) is expected to fail.
