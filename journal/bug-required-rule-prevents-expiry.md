# A required operation in OnChange prevents an expiry

A model-labelled check on real processes found it. `OnChange` charged a fee with `Add` and `Required()`, and the deposit was empty. 59 s after their deadline, 3 of 3 reservations still held their slots.

## Cause

The expiry ran the hook as a child and ignored its error. But a failed required operation prevents the commit of the whole transaction, so each run of the timer failed again.

The same check gave two leads, and tests confirmed both. The 10 s of retries counted from the reservation's deadline, so an expiry that started late dropped the hook's writes at the first conflict.
And `ErrInvalidField` from the hook reached the client unchanged, where it means that the request can never commit.

## Options

| option | verdict |
| --- | --- |
| Skip the hook after 10 s | The hook can ignore the error, so the expiry cannot see that it has failed. An expiry that an unrelated outage had delayed would skip a healthy hook. |
| Run the hook as an alternative of `CallFirst` (chosen) | A required failure stays with an alternative that loses. The other alternative waits 1.5 s, which also replaces the hook's timeout. |

The retries now count from the first failure, which the node keeps in memory, because an attempt that fails stores nothing. A change of leader starts them anew.
`ErrInvalidField`, `ErrUnknownRecord` and `ErrWindowClosed` become `ErrChangeRefused`.

## Cost

An expiry's hook runs two levels deeper, beside a waiting goroutine. After a required failure each attempt holds the booking for 1.5 s, and `Confirm` gets conflicts until the retries end.

## Tests

`TestRequiredFailureCannotPreventAnExpiry`, `TestLateExpiryRetriesOnChange` and `TestOnChangeRefusesAChange` in `freight`. Each failed before the fix.
