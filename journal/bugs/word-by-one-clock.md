# `word-by-one-clock`: one server's wrong clock names an era, and ticks are later used twice

Mended.

## How it showed

In an attack with real processes, one server of three was a day ahead, and took a true `resume`. Its clock was then set right. A cold copy of the site was later put back, and in two runs 161 and 187 ticks had two states.

## Cause

A start from seals takes its era from the median of the servers' clocks. The operator's words took theirs from the clock of the one server that answered.
Until the calendar has caught up, each later era is just one more than the last, and a copy that is put back counts to the same number again.

## Fix

The server that takes a word asks the others for their dates, and uses the median.

The first fix used the median that gossip gives, as a token does. Its test passed once and then failed: the word came 90 ms after the start, and 15 ms before that worker had compared any clock.

## Test

`the_wrong_clock_of_the_server_that_takes_the_word_does_not_name_the_era`, which failed first.

## What is left

`adopt-store` runs while no server does, so it has only its own machine's clock. Most clocks must be right, as the guide says.
