# `minority-voids-kick`: two wrong clocks of five that started first dated kicks

Mended. A tester, a model, found it in 2 of 28 restarts. Its script was right in one run since the fix, which proves little.

A worker kept [a provisional date](../decisions/agreed-date.md) for half a second after the other servers were up, and led shards by it. Any server's start now ends such a date, and it is voted on ten times a second.
The test is `a_servers_start_ends_a_provisional_date_and_no_firm_one`.
