package directgrpc

import (
	"context"
	"reflect"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// method is a unary method of a service.
type method struct {
	// requestType is connect.Request[messageType].
	requestType, messageType reflect.Type
	messageFieldIndex        int
	invoke                   connect.UnaryFunc
}

// newMethod returns nil unless function takes a context and a *connect.Request, and returns a response and an error.
func newMethod(function reflect.Value) *method {
	signature := function.Type()
	if signature.NumIn() != 2 || signature.NumOut() != 2 || !signature.In(1).Implements(reflect.TypeFor[connect.AnyRequest]()) {
		return nil
	}
	requestType := signature.In(1).Elem()
	field, _ := requestType.FieldByName("Msg")
	invoke := func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		// A value of the interface type spares Call a comparison of method sets.
		results := function.Call([]reflect.Value{reflect.ValueOf(&ctx).Elem(), reflect.ValueOf(request)})
		if !results[1].IsNil() {
			return nil, results[1].Interface().(error)
		}
		return results[0].Interface().(connect.AnyResponse), nil
	}
	return &method{requestType: requestType, messageType: field.Type.Elem(), messageFieldIndex: field.Index[0], invoke: invoke}
}

func (m *method) newRequest() (connect.AnyRequest, proto.Message) {
	request, message := reflect.New(m.requestType), reflect.New(m.messageType)
	request.Elem().Field(m.messageFieldIndex).Set(message)
	return request.Interface().(connect.AnyRequest), message.Interface().(proto.Message)
}

// result is what a direct call has returned. It reaches Connect as the context's value for resultKey.
type result struct {
	response connect.AnyResponse
	err      error
}

type resultKey struct{}

func (i Interceptor) wrapConnectMethod(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if direct, isInvoked := ctx.Value(resultKey{}).(*result); isInvoked {
			return direct.response, direct.err
		}
		return i.invokeMethod(ctx, request, next)
	}
}

func (i Interceptor) invokeMethod(ctx context.Context, request connect.AnyRequest, invoke connect.UnaryFunc) (connect.AnyResponse, error) {
	if i == nil {
		return invoke(ctx, request)
	}
	var response connect.AnyResponse
	err := i(ctx, request.Any().(proto.Message), func(ctx context.Context) (err error) {
		response, err = invoke(ctx, request)
		return err
	})
	return response, err
}
