# `figure-in-two-places`

Mended. With several view servers, a figure that two sources listed in far places was shown in both.

A tester, a model, found it with real processes. It takes plain use, with several view servers.

## How it showed

Two sources list the same 16 IDs, kilometres apart. With four view servers, a player at the earlier list's place is shown 5 of them throughout. With two it was 1, and with one, none.

Runs that showed it: 3 of 3, and 0 of 2 with one view server.

## The promise

- A figure that two sources have is shown once, from the later list (docs/build/figures.md)

## Cause

`deal` (`crates/view/src/figures/sources.rs`) gives a view server only its share of a list, so `Figures::snapshot` does not know that a later list has that ID.

## Fix

A view server's share of a list now comes with the IDs of the rest. `Figures::snapshot` takes each ID from the latest list that has it, wherever that puts it.

## Tests

`a_figure_is_not_shown_from_an_earlier_list_if_a_later_has_it_in_another_view_servers_tiles`, in `crates/view/tests/views/figures.rs`.

## Cost

Each view server gets 1 to 10 bytes for every figure in the world with each list, and looks each up once for each index. A figure of its own takes about 25 bytes. A lone view server pays nothing.
