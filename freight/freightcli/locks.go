package freightcli

import (
	"strings"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
)

// NewRecordFlags returns the flags with which the `locks` command names freight records.
func NewRecordFlags() []cli.RecordFlag {
	return []cli.RecordFlag{
		{Name: "berth", Usage: "show the window `SITE:BERTH:WINDOW`, or with SITE:BERTH every locked window of the berth", Parse: parseBerthFlag},
		newRecordFlag("voyage", "show the slots of `SITE:VOYAGE`", freight.GetVoyageKey),
		newRecordFlag("account", "show the balance of `SITE:ACCOUNT`", freight.GetAccountKey),
		{Name: "booking", Usage: "show the record of the booking `ID`", Parse: func(id string) (fencetx.Key, bool, error) {
			return freight.GetBookingKey(freight.NormalizeID(id)), false, nil
		}},
	}
}

func newRecordFlag(name, usage string, buildKey func(site, id string) fencetx.Key) cli.RecordFlag {
	return cli.RecordFlag{Name: name, Usage: usage, Parse: func(value string) (fencetx.Key, bool, error) {
		site, id, err := parseRecord(name, value)
		return buildKey(site, freight.NormalizeID(id)), false, err
	}}
}

// parseBerthFlag requires a final colon after a berth ID that contains one, so that a malformed window is an error.
func parseBerthFlag(value string) (key fencetx.Key, isPrefix bool, err error) {
	value, hasFinalColon := strings.CutSuffix(value, ":")
	if !hasFinalColon && strings.Count(value, ":") > 1 {
		site, berth, window, err := parseEntry("berth", value)
		return freight.GetWindowKey(freight.BerthWindow{Site: site, Berth: freight.NormalizeID(berth), Window: window}), false, err
	}
	site, berth, err := parseRecord("berth", value)
	// A window's name ends with its number, which is 0 here.
	key = freight.GetWindowKey(freight.BerthWindow{Site: site, Berth: freight.NormalizeID(berth)})
	key.Name = strings.TrimSuffix(key.Name, "0")
	return key, true, err
}
