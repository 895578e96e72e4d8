# What a damaged row means

A store names a damaged row in its answer, and a write replaces it. Whoever might hold an earlier state than that row does not write.

## The problem

A request to the store had one outcome. So one bad row [failed every scan](../bugs/rotten-row-bars-backup.md), and a write over it was [dropped and confirmed](../bugs/dropped-write-confirmed.md).

## The options

| Option | Why not |
| --- | --- |
| Replace any damaged row, and change nothing else | After a salvage, the damaged row may be the later one |
| Have a write list the rows that it did not take, and keep those players in memory | They would stay for ever, count as online, and hold every stop up, although their states are known to be the latest |
| Give each row of an answer a `Result` | It changes the call to `surefoot store`, and `patch` must read the store of the build before it |

## The design

`Row::damaged` stands in for a row that fails its checksum, or has a number out of range. It holds only the ID, and no session can be read from it.

A leader has a player of the present era only after it has read a sound row, or found none. From then on its own state is the latest, so its write may replace whatever has become of the row. Those who lack that proof stop at a damaged row:

| Who | Does |
| --- | --- |
| A leader with a player from an earlier era | Keeps the player in memory, unwritten, and calls it unreadable. Each request for it reads the row again |
| `save-disks`, `merge-store` | Fail, and name the player |
| A stopping server that looks for its players in the store | Counts the player as left behind |
| An import or a deletion | Fails for that player. If only the session's bytes are unreadable, and the row's tick is of an earlier era, it replaces the row, since no tick can then be used twice |
