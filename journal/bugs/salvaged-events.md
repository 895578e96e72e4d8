# A salvaged copy gave out events that were never saved

Mended. Such a copy drops its events, and the backend is told of the loss.

## How it showed

After `accept-loss` took a deposed leader's copy, 63 events had the name of one that the backend had had, but other contents, and 8 came out of order.

## Cause

A replica applies entries before they are committed, and the new era committed them all. [The design](../decisions/events.md) says why the simulator missed it.
