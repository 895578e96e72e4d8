# `dashboard-forgets-cause`: the dashboard forgets why a server was ejected

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Steps.** Stop one server for 50 ms in every 450, and look 15 s later.
- **Expected.** Which server is slow, and why.
- **Seen.** The cause shows for 7 s. Then there is only "ejected", which nothing explains. "Recent failovers" lists it like a kill.

## The fix

The cause was that of the last five seconds' inputs, and an ejected worker has none. It now keeps its cause for as long as it is ejected. The dashboard and `status` name it. An ejection is [no longer listed as a failover](moves-called-failovers.md).

## Test

`an_ejected_server_says_why_for_as_long_as_it_is_ejected`, in the node's tests, and the first test of `web/tests/figures.test.js`.

## Cost

None.
