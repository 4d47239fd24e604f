package cli

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// longDuration is a pflag.Value that also accepts a leading number of days, as in "30d" or "1d12h".
type longDuration time.Duration

func (d *longDuration) Set(text string) error {
	const hoursPerDay = 24
	dayText, restText, hasDays := strings.Cut(text, "d")
	if !hasDays {
		dayText, restText = "0", text
	} else if restText == "" {
		restText = "0"
	}
	daysAsHours, dayErr := time.ParseDuration(dayText + "h")
	rest, restErr := time.ParseDuration(restText)
	isNumber := strings.Trim(dayText, "0123456789.") == ""
	if !isNumber || dayErr != nil || restErr != nil || rest < 0 || daysAsHours > (math.MaxInt64-rest)/hoursPerDay {
		return fmt.Errorf("%q is not a duration such as 30d, 1d12h or 90m", text)
	}
	*d = longDuration(hoursPerDay*daysAsHours + rest)
	return nil
}

func (d *longDuration) String() string { return time.Duration(*d).String() }

func (*longDuration) Type() string { return "duration" }
