package freight

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
)

// decoder reads the values that the append functions wrote. Its strings share the memory of data, so
// decoding a message allocates once for all of them. After a failure every read returns a zero value.
type decoder struct {
	data     string
	isFailed bool
}

func (d *decoder) markFailed() { d.data, d.isFailed = "", true }

// finishDecoding returns an error unless the reads consumed exactly the input. subject names the input.
func (d *decoder) finishDecoding(subject string) error {
	if d.isFailed || d.data != "" {
		return newInvalidError("the encoding of the %s is malformed", subject)
	}
	return nil
}

func (d *decoder) readByte() byte {
	if d.data == "" {
		d.markFailed()
		return 0
	}
	value := d.data[0]
	d.data = d.data[1:]
	return value
}

func (d *decoder) readBool() bool { return d.readByte() != 0 }

func (d *decoder) readInt() int64 {
	if d.data != "" && d.data[0] < 0x80 { // Most values fit in one byte.
		value := int64(d.readByte())
		return value>>1 ^ -(value & 1)
	}
	value, size := binary.Varint([]byte(d.data[:min(len(d.data), binary.MaxVarintLen64)]))
	if size <= 0 {
		d.markFailed()
		return 0
	}
	d.data = d.data[size:]
	return value
}

// readIndex reads an integer in [0, maximum].
func (d *decoder) readIndex(maximum int) int {
	value := d.readInt()
	if value < 0 || value > int64(maximum) {
		d.markFailed()
		return 0
	}
	return int(value)
}

func (d *decoder) readString() string {
	length := d.readIndex(math.MaxInt32)
	if length > len(d.data) {
		d.markFailed()
		return ""
	}
	value := d.data[:length]
	d.data = d.data[length:]
	return value
}

// makeList reads the length of a list and allocates it. The length is bounded by maxLength and by the
// remaining input, so a short message cannot cause a large allocation.
func makeList[T any](d *decoder, maxLength int) []T {
	length := d.readIndex(min(maxLength, len(d.data)))
	if length == 0 {
		return nil
	}
	return make([]T, length)
}

func appendBool(data []byte, value bool) []byte {
	if value {
		return append(data, 1)
	}
	return append(data, 0)
}

func appendIndex(data []byte, value int) []byte { return binary.AppendVarint(data, int64(value)) }

func appendString(data []byte, value string) []byte {
	return append(appendIndex(data, len(value)), value...)
}

// appendEntry encodes the three fields that slot requests, windows, payments and items have in common.
func appendEntry(data []byte, site, id string, number int64) []byte {
	return binary.AppendVarint(appendString(appendString(data, site), id), number)
}

func (d *decoder) readEntry() (site, id string, number int64) {
	return d.readString(), d.readString(), d.readInt()
}

func appendWindows(data []byte, windows []BerthWindow) []byte {
	data = appendIndex(data, len(windows))
	for _, window := range windows {
		data = appendEntry(data, window.Site, window.Berth, window.Window)
	}
	return data
}

func (d *decoder) readWindows(maxLength int) []BerthWindow {
	windows := makeList[BerthWindow](d, maxLength)
	for index := range windows {
		window := &windows[index]
		window.Site, window.Berth, window.Window = d.readEntry()
	}
	return windows
}

// appendContent encodes the fields that a repeat must match. Equal content has equal encodings.
func appendContent(data []byte, booking *Booking) []byte {
	return appendMetadata(appendRequests(data, booking), booking.Metadata)
}

func (d *decoder) readContent(booking *Booking) {
	d.readRequests(booking)
	booking.Metadata = d.readMetadata()
}

// appendRequests encodes the slots, the berths and the payment.
func appendRequests(data []byte, booking *Booking) []byte {
	data = appendIndex(data, len(booking.Slots))
	for _, slot := range booking.Slots {
		data = appendEntry(data, slot.Site, slot.Voyage, slot.Count)
	}
	data = appendIndex(data, len(booking.Berths))
	for _, request := range booking.Berths {
		data = appendWindows(data, request.Choices)
	}
	return appendEntry(data, booking.Payment.Site, booking.Payment.Account, booking.Payment.Amount)
}

func (d *decoder) readRequests(booking *Booking) {
	booking.Slots = makeList[SlotRequest](d, MaxSlotRequests)
	for index := range booking.Slots {
		slot := &booking.Slots[index]
		slot.Site, slot.Voyage, slot.Count = d.readEntry()
	}
	booking.Berths = makeList[BerthRequest](d, MaxBerthRequests)
	for index := range booking.Berths {
		booking.Berths[index].Choices = d.readWindows(MaxChoices)
	}
	booking.Payment.Site, booking.Payment.Account, booking.Payment.Amount = d.readEntry()
}

// appendMetadata encodes the entries in the order of their keys.
func appendMetadata(data []byte, metadata map[string]string) []byte {
	data = appendIndex(data, len(metadata))
	if len(metadata) == 0 {
		return data
	}
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		data = appendString(appendString(data, key), metadata[key])
	}
	return data
}

func (d *decoder) readMetadata() map[string]string {
	entryCount := d.readIndex(MaxMetadataEntries)
	if entryCount == 0 {
		return nil
	}
	metadata := make(map[string]string, entryCount)
	for range entryCount {
		key := d.readString()
		metadata[key] = d.readString()
	}
	return metadata
}
