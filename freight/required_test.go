package freight

import (
	"encoding/json"
	"fmt"
	"testing"
)

type jsonChecker interface{ CheckJSON(data []byte) error }

// decodeAndCheck returns the result of CheckJSON for the decoded data, and the allocations of that call.
func decodeAndCheck(t *testing.T, value jsonChecker, data []byte) (allocationCount float64, err error) {
	t.Helper()
	if err := json.Unmarshal(data, value); err != nil {
		t.Fatal(err)
	}
	return testing.AllocsPerRun(100, func() { err = value.CheckJSON(data) }), err
}

func TestCheckJSONParsesOnlyIfARequiredFieldIsZero(t *testing.T) {
	const format = `{"berths":[{"choices":[{"window":1}]},{"choices":[{"window":2},{%s}]}],"payment":{%s}}`
	for _, test := range []struct {
		choice, payment, expectedError string
		isParsed                       bool
	}{
		{`"window":3`, `"site":"a","amount":5`, "<nil>", false},
		{`"window":0`, `"site":"a","amount":0`, "<nil>", true},
		{``, `"site":"a","amount":5`, "berths[1].choices[1].window is missing", true},
		{`"window":3`, `"site":"a"`, "payment.amount is missing", true},
		{`"window":3`, `"amount":5`, newInvalidError("payment.site is empty").Error(), true},
	} {
		booking := fmt.Sprintf(format, test.choice, test.payment)
		request := `{"booking":` + booking + `}`
		for value, text := range map[jsonChecker]string{&Booking{}: booking, &Reservation{}: request, &Amendment{}: request} {
			allocationCount, err := decodeAndCheck(t, value, []byte(text))
			if fmt.Sprint(err) != test.expectedError || (allocationCount > 0) != test.isParsed {
				t.Errorf("%T.CheckJSON(%s) = %v with %v allocations, expected %s with isParsed %t",
					value, text, err, allocationCount, test.expectedError, test.isParsed)
			}
		}
	}
}
