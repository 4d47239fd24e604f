package transaction_test

import (
	"context"
	"reflect"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestEveryActivityKnowsItsCaller(t *testing.T) {
	type callers = map[string]fencetx.Caller
	getCaller, getCallers := fencetx.NewProcedure[struct{}, fencetx.Caller]("get_caller"), fencetx.NewProcedure[struct{}, callers]("get_callers")
	relay, remote := fencetx.NewProcedure[struct{}, fencetx.Caller]("relay"), fencetx.Key{Site: "site-02", Name: "a"}
	registry := fencetx.NewRegistry()
	getCaller.Register(registry, func(ctx context.Context, _ *fencetx.Tx, _ struct{}) (fencetx.Caller, error) {
		return fencetx.GetCaller(ctx), nil
	})
	relay.Register(registry, func(ctx context.Context, tx *fencetx.Tx, none struct{}) (fencetx.Caller, error) {
		return getCaller.Call(ctx, tx, fencetx.Key{Site: "site-03", Name: "a"}, none)
	})
	getCallers.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, none struct{}) (callers, error) {
		result := callers{"root": fencetx.GetCaller(ctx)}
		for name, key := range map[string]fencetx.Key{"local": {}, "remote": remote} {
			var err error
			if result[name], err = relay.Call(ctx, tx, key, none); err != nil {
				return nil, err
			}
			if omitted, err := relay.Call(ctx, tx, key, none, fencetx.WithoutCaller()); err != nil || omitted.Name != "" {
				t.Errorf("the %s call with WithoutCaller has the caller %+v and the error %v", name, omitted, err)
			}
		}
		return result, tx.RunChild(context.Background(), func(ctx context.Context, _ *fencetx.Tx) error {
			result["child with another context"] = fencetx.GetCaller(ctx)
			return nil
		})
	})
	virtualtest.Run(t, func(t *testing.T) {
		cluster := fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true})
		expected := fencetx.Caller{Name: "a#b?c", Attributes: map[string][]string{"account": {"x:1&2", "y:é=%"}}}
		ctx, client := fencetx.ContextWithCaller(t.Context(), expected), cluster.GetClient(0)
		checkCallers := func(kind string, expected fencetx.Caller, result callers, err error) {
			if err != nil || len(result) != 4 {
				t.Errorf("%s: the result is %v with error %v", kind, result, err)
			}
			for name, actual := range result {
				if !reflect.DeepEqual(actual, expected) {
					t.Errorf("%s, %s: the caller is %+v, expected %+v", kind, name, actual, expected)
				}
			}
		}
		for kind, options := range map[string][]fencetx.RunOption{"one-shot": nil, "snapshot": {fencetx.WithSnapshot()},
			"keyed": {fencetx.WithIdempotencyKey("k")}} {
			result, err := getCallers.Run(ctx, client, struct{}{}, options...)
			checkCallers(kind, expected, result, err)
		}
		var result callers
		err := client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
			result, err = getCallers.Call(ctx, tx, remote, struct{}{}, fencetx.WithoutCaller())
			return err
		})
		checkCallers("interactive", expected, result, err)
		result, err = getCallers.Run(ctx, cluster.Dial(), struct{}{})
		checkCallers("network client", fencetx.Caller{}, result, err)
	})
}
