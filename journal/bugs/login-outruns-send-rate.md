# `login-outruns-send-rate`: at a low send rate, a distant player loses its first inputs

Mended. A tester, a model, found it with a send rate of 25 and a round trip of about 450 ms. Nearly every such player lost 1 to 8 inputs just after its login.

## Cause

A client makes inputs for the ticks that its login took, if they can still arrive in time. It did not count their wait for the next packet.

## Fix

It counts that wait, and otherwise leaves those ticks unplayed. No other fix was tried.

## Test

`a_login_at_a_low_send_rate_loses_no_input`.

## Cost

At a send rate of 25, a round trip from about 430 ms begins with fillers, as one from 470 ms did already.
