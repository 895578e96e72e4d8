# A step that had news of the world could write outside its footprint

Mended. A game with surroundings has its whole state compared after each step.

## How it showed

In a game whose footprint depends on a fact, clients were confirmed a state that was never saved. A later failover quarantined every player who had learned that fact.

## Cause

The leader asked for the footprint first, and told the state of the fact afterwards. No game in the tests had both surroundings and a footprint.
