package session

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// exchangeHellos runs a handshake that sender starts, and returns the messages that receiver got.
func exchangeHellos(t *testing.T, sender, receiver *Session) (received []Hello) {
	t.Helper()
	hello := sender.NewHello(0)
	for from, to, count := sender, receiver, 0; count < 10; from, to, count = to, from, count+1 {
		if to == receiver {
			received = append(received, hello)
		}
		if to.IsReplacedBy(hello) {
			to.AcceptProcess(hello, to.challenge+1)
		}
		if !to.NeedsAnswer(hello) {
			return received
		}
		hello = to.NewHello(hello.Challenge)
	}
	t.Fatal("the handshake has not ended after 10 messages")
	return nil
}

func TestHandshakeGivesBothSidesOneTag(t *testing.T) {
	left, right := New(1, 100), New(2, 200)
	if left.HasTag(left.GetTag()) {
		t.Error("a session without a peer process accepts a tag")
	}
	exchangeHellos(t, &left, &right)
	if !left.HasTag(right.GetTag()) || !right.HasTag(left.GetTag()) {
		t.Errorf("the sessions %+v and %+v refuse each other's tag", left, right)
	}
}

func TestEarlierProcessCannotReturnByDelayedMessages(t *testing.T) {
	receiver, earlier, later := New(1, 100), New(2, 200), New(4, 300)
	delayed := exchangeHellos(t, &earlier, &receiver)
	exchangeHellos(t, &later, &receiver)
	if !receiver.HasTag(later.GetTag()) || receiver.HasTag(earlier.GetTag()) {
		t.Errorf("the accepted nonce is %d, expected only the later process 4", receiver.GetPeerNonce())
	}
	if slices.ContainsFunc(delayed, receiver.IsReplacedBy) {
		t.Errorf("one of the delayed messages %+v replaces the later process", delayed)
	}
}

func TestHellosArePaced(t *testing.T) {
	const interval = time.Second
	left, right := New(1, 100), New(2, 200)
	checkDue := func(now time.Duration, expected bool) {
		t.Helper()
		if isDue := left.TryStartHello(now, interval); isDue != expected {
			t.Errorf("TryStartHello at %s returns %t, expected %t", now, isDue, expected)
		}
	}
	checkDue(0, true)
	checkDue(interval-1, false)
	checkDue(interval, true)
	exchangeHellos(t, &left, &right)
	checkDue(3*interval, false)
	left.RequestHello()
	checkDue(3*interval, true)
	checkDue(5*interval, false)
}

func TestOnlyIntactHelloIsDecoded(t *testing.T) {
	decodeHello := func(data []byte) (Hello, error) {
		r := wire.Reader{Data: data}
		hello := ReadHello(&r)
		return hello, r.Err
	}
	var w, withoutNonce wire.Writer
	expected := Hello{Nonce: 1, AcceptedNonce: 2, Challenge: 3, EchoedChallenge: 4}
	PutHello(&w, expected)
	if hello, err := decodeHello(w.Data); hello != expected || err != nil {
		t.Errorf("decoded %+v with error %v, expected %+v", hello, err, expected)
	}
	for index := range w.Data {
		changed := slices.Clone(w.Data)
		changed[index] ^= 1
		if _, err := decodeHello(changed); err == nil {
			t.Errorf("ReadHello accepts a change of byte %d", index)
		}
	}
	PutHello(&withoutNonce, Hello{Challenge: 3})
	if _, err := decodeHello(withoutNonce.Data); err == nil {
		t.Error("ReadHello accepts the nonce 0")
	}
}
