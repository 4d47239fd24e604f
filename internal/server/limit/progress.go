package limit

// ProgressBytes is how much of a large message must cross the link within one timeout.
const ProgressBytes = 64 << 10

// Progress counts the bytes of one direction since its timeout last started.
type Progress int

// AddBytes reports whether byteCount further bytes start the timeout again.
func (p *Progress) AddBytes(byteCount int) (restartsTimeout bool) {
	if *p += Progress(byteCount); *p < ProgressBytes {
		return false
	}
	*p = 0
	return true
}
