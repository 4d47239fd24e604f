package freight

import (
	"encoding/binary"
	"strconv"
	"strings"
)

// The first byte of an encoded changeEvent is eventVersion, or callerEventVersion if it ends with its caller.
const eventVersion, callerEventVersion = 1, 2

// changeEvent is a booking without its ID and Berths, and the index of the choice taken for each berth request.
// Three replicas log and store each one, so it has a denser encoding than the booking's record.
type changeEvent struct {
	stored  StoredBooking
	choices string
	// caller is the name of a token, or empty.
	caller string
}

func (e *changeEvent) AppendBinary(data []byte) ([]byte, error) {
	var names entryCodec
	booking := &e.stored.Booking
	version := byte(eventVersion)
	if e.caller != "" {
		version = callerEventVersion
	}
	data = appendIndex(append(data, version, byte(e.stored.Status)), len(booking.Slots))
	for _, slot := range booking.Slots {
		data = names.appendEntry(data, slot.Site, slot.Voyage, slot.Count)
	}
	data = appendIndex(data, len(booking.Berths))
	for _, request := range booking.Berths {
		data = appendIndex(data, len(request.Choices))
		for _, choice := range request.Choices {
			data = names.appendEntry(data, choice.Site, choice.Berth, choice.Window)
		}
	}
	data = names.appendEntry(data, booking.Payment.Site, booking.Payment.Account, booking.Payment.Amount)
	data = appendLifecycle(appendMetadata(data, booking.Metadata), &e.stored)
	data = appendString(data, e.choices)
	if e.caller != "" {
		data = appendString(data, e.caller)
	}
	return data, nil
}

func (e *changeEvent) UnmarshalBinary(data []byte) error {
	var names entryCodec
	names.decoded.Grow(4 * len(data))
	d, booking := &decoder{data: string(data)}, &e.stored.Booking
	version := d.readByte()
	if version != eventVersion && version != callerEventVersion {
		return newInvalidError("the change has version %d; this program reads versions up to %d", version, callerEventVersion)
	}
	e.stored.Status = Status(d.readByte())
	booking.Slots = makeList[SlotRequest](d, MaxSlotRequests)
	for index := range booking.Slots {
		slot := &booking.Slots[index]
		slot.Site, slot.Voyage, slot.Count = names.readEntry(d)
	}
	booking.Berths = makeList[BerthRequest](d, MaxBerthRequests)
	for index := range booking.Berths {
		choices := makeList[BerthWindow](d, MaxChoices)
		for choiceIndex := range choices {
			choice := &choices[choiceIndex]
			choice.Site, choice.Berth, choice.Window = names.readEntry(d)
		}
		booking.Berths[index].Choices = choices
	}
	booking.Payment.Site, booking.Payment.Account, booking.Payment.Amount = names.readEntry(d)
	booking.Metadata = d.readMetadata()
	d.readLifecycle(&e.stored)
	e.choices = d.readString()
	if version == callerEventVersion {
		e.caller = d.readString()
	}
	for index := range len(e.choices) {
		if index >= len(booking.Berths) || int(e.choices[index]) >= len(booking.Berths[index].Choices) {
			d.markFailed()
		}
	}
	return d.finishDecoding("change")
}

const (
	// maxNameDigits keeps the number at the end of a name within an int64.
	maxNameDigits = 18
	// maxPatternBytes bounds how much larger a decoded page is than its events.
	maxPatternBytes = 16
)

// namePattern matches the names that are prefix and a decimal number, padded with zeros to minDigits.
type namePattern struct {
	prefix    string
	minDigits int
}

// newNamePattern returns a pattern that matches name, if that is short and ends with a digit.
func newNamePattern(name string) namePattern {
	if len(name) > maxPatternBytes {
		return namePattern{}
	}
	prefix := strings.TrimRight(name, "0123456789")
	if strings.HasPrefix(name[len(prefix):], "0") {
		return namePattern{prefix: prefix, minDigits: len(name) - len(prefix)}
	}
	return namePattern{prefix: prefix, minDigits: 1}
}

func (p *namePattern) parseNumber(name string) (number int64, isMatch bool) {
	digits, hasPrefix := strings.CutPrefix(name, p.prefix)
	if !hasPrefix || len(digits) < max(p.minDigits, 1) || len(digits) > maxNameDigits || len(digits) > p.minDigits && digits[0] == '0' {
		return 0, false
	}
	for _, digit := range []byte(digits) {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		number = 10*number + int64(digit-'0')
	}
	return number, true
}

// appendName appends the number of a name that p matches. Any other name follows the complement of its length, and replaces p.
func (p *namePattern) appendName(data []byte, name string) []byte {
	if number, isMatch := p.parseNumber(name); isMatch {
		return binary.AppendVarint(data, number)
	}
	*p = newNamePattern(name)
	return append(appendIndex(data, ^len(name)), name...)
}

// readName is the inverse of appendName. The names that it formats share the memory of decoded.
func (p *namePattern) readName(d *decoder, decoded *strings.Builder) string {
	number := d.readInt()
	if number >= 0 {
		start, digits := decoded.Len(), strconv.AppendInt(make([]byte, 0, maxNameDigits+1), number, 10)
		decoded.WriteString(p.prefix)
		for range p.minDigits - len(digits) {
			decoded.WriteByte('0')
		}
		decoded.Write(digits)
		return decoded.String()[start:]
	}
	length := ^number
	if length > int64(len(d.data)) {
		d.markFailed()
		return ""
	}
	name := d.data[:length]
	*p, d.data = newNamePattern(name), d.data[length:]
	return name
}

// entryCodec encodes the entries of one booking. Its zero value precedes the first.
type entryCodec struct {
	site, id namePattern
	decoded  strings.Builder
}

func (c *entryCodec) appendEntry(data []byte, site, id string, number int64) []byte {
	return binary.AppendVarint(c.id.appendName(c.site.appendName(data, site), id), number)
}

func (c *entryCodec) readEntry(d *decoder) (site, id string, number int64) {
	return c.site.readName(d, &c.decoded), c.id.readName(d, &c.decoded), d.readInt()
}
