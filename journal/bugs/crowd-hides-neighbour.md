# Beside a dense crowd, a search missed the nearest player

Mended. Only players who are hidden count against a search's budget, so its answer is exact unless hundreds are.

## How it showed

With 3,000 players in a square of 60 m and one more 70 m above them, `/v1/near` missed that one in a quarter of the questions from 14 m away. Two gliders 5 m apart, above 4,000 players, did not see each other.

## Cause

`Search::consider` spent its budget on everybody whom it measured. A flat crowd is never split by height, so the budget ran out on the near side of a plane.

## Fix

The budget is charged only for a player who would have been among the nearest, and whom the game hides.

## Tests

The three tests of `surefoot-view` whose names begin with `a_crowd_`. In one, half of the crowd is hidden.

## Cost

At worst a search measures its distance to everybody in range.

## What is left

A crowd in which nearly all are hidden still cut a search short: see [`hidden-crowd`](hidden-crowd.md).
