# `refused-while-playing`

Mended. A client played normally, and its status stayed `Refused`.

## How it showed

A tester, a model, found it. About one in a hundred spells of 95% loss did this, once the token had expired.

## Cause

The client logged in beside its silent connection, and was refused. With a fresh token it learnt that the old connection lived, and dropped the login, but not the refusal.

## Fix

`Client::drop_login` ends both, and every place that is done with a login calls it.

## Tests

`a_refusal_ends_with_a_login_that_proves_needless`, in `crates/node/tests/behaviour/missed_news.rs`.

## Cost

None.
