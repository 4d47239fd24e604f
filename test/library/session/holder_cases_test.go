package session_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
	"github.com/galloway-freight/fencetx/txerror"
)

// holderCase is an element of testdata/holder_cases.json, which the tests of the TypeScript client also run.
//
// The holder "owner" has begun a transaction, the counters "payer" and "payee" are 10, and "absent" has no record. A step
// is "HOLDER ACTION ARGUMENTS => RESULTS", where the results are "ok", "already_committed" or error codes, separated by "|".
// The actions "begin", "delegate" and "share" name a new holder. The last two give it the client of the role "service".
type holderCase struct {
	Name string
	// LibraryRoles need the state of a client library, so the case does not run with plain JSON in them.
	LibraryRoles []string
	Steps        []string
	// Payer and Payee are the committed values after the steps.
	Payer, Payee int64
}

// holderClient begins a transaction if handle is empty, and otherwise resumes handle.
type holderClient func(t *testing.T, handle string) caseHolder

type caseHolder interface {
	// runAction returns the result of an action that names no new holder.
	runAction(action string, key fencetx.Key, delta int64) string
	beginChild() caseHolder
	delegateChild() (handle string)
	getHandle() string
}

func TestHolderCases(t *testing.T) { virtualtest.Run(t, testHolderCases) }

func testHolderCases(t *testing.T) {
	text, err := os.ReadFile("testdata/holder_cases.json")
	fixture.RequireNoError(t, err)
	var cases []holderCase
	fixture.RequireNoError(t, json.Unmarshal(text, &cases))
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client, httpClient := cluster.Dial(0), &http.Client{Transport: virtualtest.NewTransport(t)}
	clients := map[string]holderClient{
		"go": func(t *testing.T, handle string) caseHolder {
			if handle != "" {
				return goHolder{ctx, t, resumeSession(t, client, fencetx.Handle(handle))}
			}
			session, err := client.Begin(ctx)
			fixture.RequireNoError(t, err)
			return goHolder{ctx, t, session}
		},
		"json": func(t *testing.T, handle string) caseHolder {
			holder := jsonHolder{ctx: ctx, t: t, client: httpClient, url: cluster.GetURL(1), handle: handle}
			if handle == "" {
				holder.handle = holder.requestHandle("Begin", jsonFields{})
			}
			return holder
		},
	}
	for _, test := range cases {
		for _, kinds := range [][2]string{{"go", "go"}, {"go", "json"}, {"json", "go"}, {"json", "json"}} {
			if kinds[0] == "json" && slices.Contains(test.LibraryRoles, "owner") || kinds[1] == "json" && slices.Contains(test.LibraryRoles, "service") {
				continue
			}
			virtualtest.RunStep(t, test.Name+"/"+kinds[0]+" owner, "+kinds[1]+" service", func(t *testing.T) {
				payer, payee, absent := fixture.NewKeys(t)
				fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
					return errors.Join(tx.PutCounter(ctx, payer, 10), tx.PutCounter(ctx, payee, 10))
				}))
				runHolderSteps(t, test.Steps, clients[kinds[0]], clients[kinds[1]], map[string]fencetx.Key{"payer": payer, "payee": payee, "absent": absent})
				fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{payer: test.Payer, payee: test.Payee})
			})
		}
	}
}

func runHolderSteps(t *testing.T, steps []string, ownerClient, serviceClient holderClient, keys map[string]fencetx.Key) {
	holders := map[string]caseHolder{"owner": ownerClient(t, "")}
	for _, step := range steps {
		command, expected, _ := strings.Cut(step, " => ")
		words := append(strings.Fields(command), "", "")
		holder, action, argument, result := holders[words[0]], words[1], words[2], "ok"
		switch action {
		case "begin":
			holders[argument] = holder.beginChild()
		case "delegate":
			holders[argument] = serviceClient(t, holder.delegateChild())
		case "share":
			holders[argument] = serviceClient(t, holder.getHandle())
		default:
			delta, err := strconv.ParseInt(cmp.Or(words[3], "0"), 10, 64)
			fixture.RequireNoError(t, err)
			result = holder.runAction(action, keys[argument], delta)
		}
		if !slices.Contains(strings.Split(expected, "|"), result) {
			t.Errorf("step %q has the result %s", step, result)
		}
	}
}

type goHolder struct {
	ctx     context.Context
	t       *testing.T
	session *fencetx.Session
}

func (h goHolder) runAction(action string, key fencetx.Key, delta int64) string {
	var err error
	switch action {
	case "get":
		_, err = h.session.GetCounter(h.ctx, key)
	case "add", "tryAdd":
		err = h.session.Add(h.ctx, key, delta, 0, math.MaxInt64)
	case "addUnread":
		batch := h.session.NewBatch()
		batch.QueueAdd(key, delta, 0, math.MaxInt64)
		batch.Run(h.ctx)
	case "commit":
		_, err = h.session.Commit(h.ctx)
	case "abort":
		err = h.session.Abort(h.ctx)
	default:
		h.t.Fatalf("action %q is unknown", action)
	}
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, fencetx.ErrAlreadyCommitted):
		return "already_committed"
	default:
		return txerror.Convert(err).Code.String()
	}
}

func (h goHolder) beginChild() caseHolder {
	return goHolder{h.ctx, h.t, beginChildSession(h.ctx, h.t, h.session)}
}

func (h goHolder) delegateChild() string {
	handle, err := h.session.DelegateChild(h.ctx)
	fixture.RequireNoError(h.t, err)
	return string(handle)
}

func (h goHolder) getHandle() string { return string(h.session.GetHandle()) }

type jsonFields = map[string]any

// jsonHolder has no state but its handle. It sends keepParent with every Abort, also for a handle that it was given.
type jsonHolder struct {
	ctx           context.Context
	t             *testing.T
	client        *http.Client
	url, handle   string
	keepParentKey int
}

// sendRequest returns the result of a step, and the handle in the response.
func (h jsonHolder) sendRequest(method string, fields jsonFields) (result, handle string) {
	if h.handle != "" {
		fields["handle"] = h.handle
	}
	body, err := json.Marshal(fields)
	fixture.RequireNoError(h.t, err)
	request, err := http.NewRequestWithContext(h.ctx, http.MethodPost, h.url+"/fencetx.v1.TransactionService/"+method, bytes.NewReader(body))
	fixture.RequireNoError(h.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := h.client.Do(request)
	fixture.RequireNoError(h.t, err)
	body, err = io.ReadAll(response.Body)
	fixture.RequireNoError(h.t, errors.Join(err, response.Body.Close()))
	var message struct {
		Handle, Outcome string
		Details         []struct{ Debug struct{ Reason string } }
	}
	fixture.RequireNoError(h.t, json.Unmarshal(body, &message))
	switch {
	case message.Outcome == "OUTCOME_COMMITTED" || len(message.Details) > 0 && message.Details[0].Debug.Reason == "already_committed":
		return "already_committed", ""
	case response.StatusCode == http.StatusOK:
		return "ok", message.Handle
	default:
		return cmp.Or(response.Header.Get("Fencetx-Code"), string(body)), ""
	}
}

func (h jsonHolder) requestHandle(method string, fields jsonFields) string {
	result, handle := h.sendRequest(method, fields)
	if result != "ok" {
		h.t.Fatalf("%s has the result %s", method, result)
	}
	return handle
}

func (h jsonHolder) runAction(action string, key fencetx.Key, delta int64) (result string) {
	record := jsonFields{"site": key.Site, "name": key.Name}
	switch action {
	case "get":
		result, _ = h.sendRequest("Get", jsonFields{"key": record, "rollbackOnFailure": true})
	case "add", "tryAdd", "addUnread":
		result, _ = h.sendRequest("Add", jsonFields{"key": record, "delta": delta, "rollbackOnFailure": action != "tryAdd"})
		if action == "addUnread" {
			return "ok"
		}
	case "commit":
		result, _ = h.sendRequest("Commit", jsonFields{})
	case "abort":
		result, _ = h.sendRequest("Abort", jsonFields{"keepParent": true, "keepParentKey": h.keepParentKey})
	default:
		h.t.Fatalf("action %q is unknown", action)
	}
	return result
}

func (h jsonHolder) beginChild() caseHolder {
	h.keepParentKey++
	h.handle = h.requestHandle("BeginChild", jsonFields{"rollbackOnFailure": true, "keepParentKey": h.keepParentKey})
	return h
}

func (h jsonHolder) delegateChild() string { return h.beginChild().getHandle() }

func (h jsonHolder) getHandle() string { return h.handle }
