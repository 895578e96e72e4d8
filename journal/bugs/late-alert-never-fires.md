# `late-alert-never-fires`: an alert whose label keeps changing never fires

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

**Broken promise. Two causes of lateness at once, or in turn.**

- **Promise.** `docs/recover/runbook.md`: `SurefootSlowReplies` fires when a server answers over 1% late.
- **Seen.** Every server was 7 to 12% late for ten minutes, and the alert never fired. 3 of 3, of which one ran at the rules' real times. With one cause it fired after 311 s.
- **Cause.** `deploy/prometheus/alerts.yml:157` keeps the leading `cause` as a label. Each change of it makes a new alert, and the five minutes begin again.
- **Elsewhere.** `SurefootWorkerUnfit`, `SurefootStoreAway` and `SurefootStoreRefused` have labels that can change too.
- **Cure.** Alert by instance alone, and query the cause in the annotation.

## The fix

All four alerts drop the label that can change. `SurefootSlowReplies` and `SurefootWorkerUnfit` look it up for their descriptions.

## Test

Four cases in `deploy/prometheus/alerts-test.yml`, each of which fails with the old rules.

## Cost

A route of Alertmanager that matched on `cause`, `condition` or `health` must go by the alert's name.
