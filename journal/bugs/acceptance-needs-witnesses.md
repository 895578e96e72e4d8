# `acceptance-needs-witnesses`: an accepted loss got 503 although it had taken effect

Mended. A tester, a model, found it in the first version of [the witnesses](fact-without-witnesses.md), with two servers of five up. An acceptance with no edits now asks for none.

The test is `an_acceptance_with_no_edits_needs_no_witness`, in Puck's `world`.
