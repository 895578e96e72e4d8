# `rider-drawn-off-rewind`: a rider is drawn on its seat, and rewound on foot

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. **It takes** plain use.
- **Promise:** N4. Each neighbour is drawn within 10 cm of where a rewind to that moment places it.
- **What happened:** riders got on and off once a second. The watcher drew one on its seat while the rewind had it on foot. That is 900 mm here, and would be metres on a moving mount.
  It was 7 to 21 of about 6,500 drawings, in 3 of 3 runs.
- **Control:** they stay on. None of 6,520 drawings was off.
- **Cause:** `crates/client/src/riding.rs:37` takes the seat from the rider's own drawn moment, and the `tick` from its carrier's. `crates/view/src/history/riders.rs:24` reads the seat as of that `tick`. The two moments differ.
- **Elsewhere:** by reading, a rider whose mount is hidden from the viewer, out of its range or beyond the extra third is drawn on foot all the time, and rewound to its seat. The manual says the first half of that, and N4 has no such exception.
- **Cure to try:** look up the rider's outfit in its track at the carrier's moment.

## Test

[Its script](../../testing/reproductions/contact/rider-drawn-off-rewind.py), which is expected to fail.
