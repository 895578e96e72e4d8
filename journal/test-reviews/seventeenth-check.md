# A seventeenth check of the replaced tests

A reader who wrote none of them read these changes. One measured less than the test that it replaced, and no longer does.

| Change | Was the old one wrong? | Is it as strict as before? |
| --- | --- | --- |
| The test of [`full-core`](../bugs/full-core.md) makes its passes follow each other (`92a8d16`) | Yes. With one pass a tick, a worker that keeps up spends 9.5 ms on each, and a reply takes three. No fix could have passed both it and the test beside it | **It was not:** it left out the first 1.5 s of the costly steps, where the old one left out 0.5 s. It now leaves out 0.5 s. The players, the costs and the 20 ms are the same, it measures 250 inputs in place of 20, and all must keep up. The wait is 25.2 ms without turns, and 7.6 ms with them |
| `Cluster::run` calls `run_spaced` (`92a8d16`) | No | Yes. Its passes are 10 ms apart, as they were |
| `slow_link_to` calls `link_to` (`e78e418`) | No | Yes. Both rates are the same |
| The lab's `peer:ID` prefers a peer with players (`8de3084`) | Its aim was. The tests ask that the kill has victims, and nothing promises that one server keeps players on a busy machine | Yes. No assertion has changed, the target still shared a shard with the first, and it is the same server whenever the closest has players. A kill without victims still fails |

## What they do not show

The test of `full-core` takes a pass to last 500 µs at least, which is a server's default `gather_us`. At 100 µs it was seen to pass without the fix, so it shows the fix only for that default. Real servers showed the same gain.

In `comes_back_with`, the second kill is to show that the server which came back can be leaned on. Neither the old aim nor the new one checks that it then shares a shard with the target.
