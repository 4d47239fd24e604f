package fencetx_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
)

type Transfer struct {
	From, To fencetx.Key
	Amount   int64
}

type Change struct {
	Account fencetx.Key
	Amount  int64
}

// Nodes and clients share these declarations.
var (
	transfer      = fencetx.NewProcedure[Transfer, struct{}]("bank.transfer")
	changeBalance = fencetx.NewProcedure[Change, struct{}]("bank.change_balance")
	getBalance    = fencetx.NewProcedure[fencetx.Key, int64]("bank.get_balance")

	errInsufficientFunds = fencetx.NewError("insufficient_funds", "the balance is too low")

	alice = fencetx.Key{Site: "site-01", Name: "account/alice"}
	bob   = fencetx.Key{Site: "site-02", Name: "account/bob"}
)

func newBankRegistry() *fencetx.Registry {
	registry := fencetx.NewRegistry()
	// transfer runs at a coordinator and calls both accounts' shards in parallel.
	transfer.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, input Transfer) (struct{}, error) {
		results := changeBalance.CallAll(ctx, tx, []fencetx.Call[Change]{
			{At: input.From, Input: Change{input.From, -input.Amount}},
			{At: input.To, Input: Change{input.To, input.Amount}},
		})
		return struct{}{}, errors.Join(results[0].Err, results[1].Err)
	})
	changeBalance.Register(registry, func(ctx context.Context, tx *fencetx.Tx, input Change) (struct{}, error) {
		err := tx.Add(ctx, input.Account, input.Amount, 0, math.MaxInt64)
		if errors.Is(err, fencetx.ErrOutOfBounds) {
			err = errInsufficientFunds
		}
		return struct{}{}, err
	})
	getBalance.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, account fencetx.Key) (int64, error) {
		return tx.GetCounter(ctx, account)
	})
	return registry
}

// openAccounts is an interactive transaction: the function runs in the client.
func openAccounts(ctx context.Context, client *fencetx.Client) error {
	return client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		if err := tx.PutCounter(ctx, alice, 100); err != nil {
			return err
		}
		return tx.PutCounter(ctx, bob, 0)
	})
}

// chargeFee debits alice with a procedure and credits bob with an operation, in one round.
func chargeFee(ctx context.Context, tx *fencetx.Tx) error {
	batch := tx.NewBatch()
	changeBalance.Queue(batch, alice, &Change{alice, -5})
	batch.QueueAdd(bob, 5, 0, math.MaxInt64)
	batch.Run(ctx)
	_, err := changeBalance.GetOutput(batch, 0)
	return errors.Join(err, batch.GetError(1))
}

// payBob transfers amount at most once for paymentID and describes the result.
func payBob(ctx context.Context, client *fencetx.Client, paymentID string, amount int64) (string, error) {
	_, err := transfer.Run(ctx, client, Transfer{alice, bob, amount}, fencetx.WithIdempotencyKey(paymentID))
	if errors.Is(err, errInsufficientFunds) {
		return "rejected", nil
	} else if err != nil {
		return "", err
	}
	balance, err := getBalance.Run(ctx, client, bob, fencetx.WithSnapshot())
	return fmt.Sprint("bob has ", balance), err
}

// TestBankExample runs the examples' procedures on a cluster inside the test process.
func TestBankExample(t *testing.T) {
	client := fencetxtest.Start(t, fencetx.Application{Registry: newBankRegistry()}, fencetxtest.Options{StableLeaders: true}).Dial()
	if err := openAccounts(t.Context(), client); err != nil {
		t.Fatal(err)
	}
	for _, payment := range [][2]string{{"p-1", "bob has 60"}, {"p-1", "bob has 60"}, {"p-2", "rejected"}} {
		if result, err := payBob(t.Context(), client, payment[0], 60); err != nil || result != payment[1] {
			t.Errorf("payment %s: %q, %v; expected %q", payment[0], result, err, payment[1])
		}
	}
}

func TestBatchExample(t *testing.T) {
	client := fencetxtest.Start(t, fencetx.Application{Registry: newBankRegistry()}, fencetxtest.Options{StableLeaders: true}).GetClient(0)
	if err := errors.Join(openAccounts(t.Context(), client), client.RunTransaction(t.Context(), chargeFee)); err != nil {
		t.Fatal(err)
	}
	for account, expected := range map[fencetx.Key]int64{alice: 95, bob: 5} {
		if balance, err := getBalance.Run(t.Context(), client, account); err != nil || balance != expected {
			t.Errorf("account %s has %d, %v; expected %d", account, balance, err, expected)
		}
	}
}

func ExampleProcedure_Run() {
	ctx := context.Background()
	client, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{"http://127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = client.Close() }()

	_, err = transfer.Run(ctx, client, Transfer{alice, bob, 60}, fencetx.WithIdempotencyKey("payment-1"))
	switch {
	case err == nil:
		fmt.Println("committed")
	case errors.Is(err, errInsufficientFunds):
		fmt.Println("rejected")
	case errors.Is(err, fencetx.ErrOutcomeUnknown):
		fmt.Println("repeat the call with the same key")
	default:
		fmt.Println("not committed:", err)
	}
}

func ExampleTx_RunChild() {
	// The first account that can pay is debited. A failed child has no effect, and its parent continues.
	pay := fencetx.NewProcedure[[]fencetx.Key, fencetx.Key]("bank.pay")
	pay.RegisterPublic(newBankRegistry(), func(ctx context.Context, tx *fencetx.Tx, accounts []fencetx.Key) (fencetx.Key, error) {
		for _, account := range accounts {
			err := tx.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
				if err := tx.Put(ctx, fencetx.Key{Name: "last-payer"}, []byte(account.Name)); err != nil {
					return err
				}
				return tx.Add(ctx, account, -60, 0, math.MaxInt64)
			})
			if !errors.Is(err, fencetx.ErrOutOfBounds) {
				return account, err
			}
		}
		return fencetx.Key{}, errInsufficientFunds
	})
}

func ExampleClient_Resume() {
	// A service that receives a handle works as a subtransaction of its caller's transaction.
	creditBob := func(ctx context.Context, client *fencetx.Client, handle fencetx.Handle) error {
		child, err := client.Resume(handle)
		if err != nil {
			return err
		}
		defer func() { _ = child.Abort(ctx) }()
		if err = child.Add(ctx, bob, 60, 0, math.MaxInt64); err == nil {
			_, err = child.Commit(ctx)
		}
		return err
	}

	ctx := context.Background()
	client, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{"http://127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	session, err := client.Begin(ctx)
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = session.Abort(ctx) }()
	var handle fencetx.Handle
	if err = session.Add(ctx, alice, -60, 0, math.MaxInt64); err == nil {
		handle, err = session.DelegateChild(ctx)
	}
	if err == nil {
		err = creditBob(ctx, client, handle)
	}
	if err == nil {
		_, err = session.Commit(ctx)
	}
	fmt.Println(err)
}

func ExampleNewError() {
	err := fmt.Errorf("booking bk-1: %w", fencetx.NewError("sold_out", "voyage %s has no slots", "V1"))
	fmt.Println(err)
	fmt.Println(errors.Is(err, fencetx.NewError("sold_out", "any message")), fencetx.GetRetryClass(err))
	// Output:
	// booking bk-1: voyage V1 has no slots
	// true never
}

func ExampleTx_Scan() {
	countStock := fencetx.NewProcedure[struct{}, int64]("count_stock")
	countStock.RegisterPublic(fencetx.NewRegistry(), func(ctx context.Context, tx *fencetx.Tx, _ struct{}) (total int64, err error) {
		for record, err := range tx.Scan(ctx, fencetx.Key{Site: "site-02", Name: "stock/"}) {
			if err != nil {
				return 0, err
			}
			total += record.Counter // record.Value, unless record.IsCounter
		}
		return total, nil
	})
}

func ExampleProcedure_Call() {
	// During a rolling upgrade, the called node may not host the new version yet.
	transferV1, transferV2 := fencetx.NewProcedure[Transfer, int64]("transfer.v1"), fencetx.NewProcedure[Transfer, int64]("transfer.v2")
	pay := fencetx.NewProcedure[Transfer, int64]("pay")
	pay.RegisterPublic(fencetx.NewRegistry(), func(ctx context.Context, tx *fencetx.Tx, input Transfer) (int64, error) {
		at := input.From
		output, err := transferV2.Call(ctx, tx, at, input)
		if errors.Is(err, fencetx.ErrUnknownProcedure) {
			output, err = transferV1.Call(ctx, tx, at, input)
		}
		return output, err
	})
}
