package publicapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/freight/freightv1"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// Connection calls the freight service of one node.
type Connection interface {
	// CallMethod calls Book, Cancel or Quote by its path. An error of the service is a *connect.Error.
	CallMethod(ctx context.Context, method string, request, response proto.Message) error
	Close() error
}

// loadCredentials returns nil and no authorization header unless nodeURL has the scheme https.
func loadCredentials(nodeURL string, source auth.Credentials) (_ *tls.Config, authorization string, _ error) {
	if !strings.HasPrefix(nodeURL, "https://") {
		return nil, "", nil
	}
	tlsConfig, tlsErr := source.LoadTLSConfig()
	token, tokenErr := source.LoadToken()
	return tlsConfig, "Bearer " + token, errors.Join(tlsErr, tokenErr)
}

type grpcConnection struct {
	*grpc.ClientConn
	authorization string
}

// DialGRPC returns a grpc-go client with default options.
func DialGRPC(nodeURL string, source auth.Credentials) (Connection, error) {
	tlsConfig, authorization, err := loadCredentials(nodeURL, source)
	if err != nil {
		return nil, err
	}
	security := insecure.NewCredentials()
	if tlsConfig != nil {
		security = credentials.NewTLS(tlsConfig)
	}
	_, address, _ := strings.Cut(nodeURL, "://")
	// The addresses are those of nodes, so neither a proxy nor a service configuration from DNS applies.
	client, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security), grpc.WithNoProxy())
	if err != nil {
		return nil, err
	}
	client.Connect()
	return grpcConnection{ClientConn: client, authorization: authorization}, nil
}

func (c grpcConnection) CallMethod(ctx context.Context, method string, request, response proto.Message) error {
	if c.authorization != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", c.authorization)
	}
	err := c.Invoke(ctx, method, request, response)
	if err == nil {
		return nil
	}
	converted := connect.NewError(connect.Code(status.Code(err)), err)
	for _, message := range status.Convert(err).Proto().GetDetails() {
		if detail, err := connect.NewErrorDetail(message); err == nil {
			converted.AddDetail(detail)
		}
	}
	return converted
}

type jsonConnection struct {
	transport     *http.Transport
	service       freightv1.FreightServiceClient
	authorization string
}

// DialJSON returns a net/http client that keeps all its connections. It uses HTTP/1.1, and HTTP/2 over TLS.
func DialJSON(nodeURL string, source auth.Credentials) (Connection, error) {
	tlsConfig, authorization, err := loadCredentials(nodeURL, source)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true, DisableCompression: true, MaxIdleConnsPerHost: math.MaxInt}
	service := freightv1.NewFreightServiceClient(&http.Client{Transport: transport}, nodeURL,
		connect.WithProtoJSON(), connect.WithAcceptCompression("gzip", nil, nil))
	return jsonConnection{transport: transport, service: service, authorization: authorization}, nil
}

func (c jsonConnection) CallMethod(ctx context.Context, method string, request, response proto.Message) error {
	switch request := request.(type) {
	case *freightv1.BookRequest:
		return callJSON(ctx, c.service.Book, c.authorization, request, response)
	case *freightv1.CancelRequest:
		return callJSON(ctx, c.service.Cancel, c.authorization, request, response)
	case *freightv1.QuoteRequest:
		return callJSON(ctx, c.service.Quote, c.authorization, request, response)
	default:
		return connect.NewError(connect.CodeUnimplemented, fmt.Errorf("method %s is not Book, Cancel or Quote", method))
	}
}

func callJSON[Request, Response any](ctx context.Context, call func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	authorization string, message *Request, output proto.Message) error {
	request := connect.NewRequest(message)
	if authorization != "" {
		request.Header().Set("Authorization", authorization)
	}
	response, err := call(ctx, request)
	if err == nil {
		proto.Merge(output, response.Any().(proto.Message))
	}
	return err
}

func (c jsonConnection) Close() error {
	c.transport.CloseIdleConnections()
	return nil
}
