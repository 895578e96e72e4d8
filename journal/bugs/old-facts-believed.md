# A server that started believed an old store's facts

Mended. A server starts from the furthest position that its disk or a peer has seen.

## How it showed

The store went back while three servers were cut off from it, and the fourth restarted. That one listed some 20 confirmed changes too few, and stepped 2,300 states on superseded facts.

## Cause

Only a mirror that was already running could tell that the store had gone back. A new one asked its peers only if the store was away. [The design](../decisions/surroundings.md) has the rest.
