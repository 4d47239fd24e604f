# The dashboard booked the amount 1.000 as 1

**Found by** the model-labelled connectors tester.

**Cause.** The form sends each field as text, and protobuf's JSON mapping reads `"1.000"` as the integer 1.

**Fix.** The form refuses up to three digits followed by `.000`, unless the field's default is text.

**Test.** "the form refuses an amount with a thousands separator" in `dashboard.test.js` fails without the fix.
