package fencetx

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	defaultFailureTimeout = 2 * time.Second
	minFailureTimeout     = 10 * time.Millisecond
)

// ClientConfig configures Dial.
type ClientConfig struct {
	// URLs are the base URLs of one or more nodes, such as "http://127.0.0.1:7400". Without a HomeSite,
	// the Client prefers them in this order, and then the nodes nearest to the first that answered.
	URLs []string
	// HomeSite makes the Client prefer the nodes of this site, and then those nearest to it.
	HomeSite string
	// DisableDiscovery restricts the Client to URLs, for example behind a load balancer.
	DisableDiscovery bool
	// Token authenticates the Client, and TokenFile names a file that holds it. If both are empty, the
	// variables FENCETX_TOKEN and FENCETX_TOKEN_FILE apply. The token is sent only to https URLs.
	Token, TokenFile string
	// CAFile has the PEM certificates that verify https URLs. The default is TLS.RootCAs, then the file
	// that FENCETX_CA_FILE names, then the system's CAs.
	CAFile string
	// TLS configures https URLs further. It may be nil.
	TLS *tls.Config
	// FailureTimeout is how long a node may stay silent before the Client fails over to another. It
	// does not limit a request, because a working node answers probes. The default is 2 seconds. New requests,
	// and pending ones that can be repeated safely, leave a silent node after about 300 ms.
	FailureTimeout time.Duration
}

// Dial connects to a cluster. ctx limits only this call. It tries each URL, and fails with
// CodeUnavailable if none answers, or with CodeUnauthenticated if a token or a certificate is refused. It waits
// for a silent node for ClientConfig.FailureTimeout or, if that is 0 and ctx has a deadline, until the deadline.
// The Client stays with that cluster: after a rebuild or a restore, its requests fail with ErrClusterReplaced.
func Dial(ctx context.Context, config ClientConfig) (*Client, error) {
	failureTimeout := cmp.Or(config.FailureTimeout, defaultFailureTimeout)
	switch {
	case len(config.URLs) == 0:
		return nil, txerror.New(CodeInvalidArgument, "ClientConfig.URLs is empty")
	case failureTimeout < minFailureTimeout:
		return nil, txerror.New(CodeInvalidArgument, "ClientConfig.FailureTimeout %s is below the minimum %s", config.FailureTimeout, minFailureTimeout)
	case config.HomeSite != "" && config.DisableDiscovery:
		return nil, txerror.New(CodeInvalidArgument, "ClientConfig.HomeSite %q needs discovery, but DisableDiscovery is set", config.HomeSite)
	}
	pool, err := dispatch.Dial(ctx, dispatch.Config{URLs: config.URLs, HomeSite: config.HomeSite, DisableDiscovery: config.DisableDiscovery,
		FailureTimeout: failureTimeout, HasDefaultTimeout: config.FailureTimeout == 0,
		Credentials: auth.Credentials{Token: config.Token, TokenFile: config.TokenFile, CAFile: config.CAFile, TLS: config.TLS}})
	if errors.Is(err, ErrInvalidArgument) && config.HomeSite != "" {
		return nil, cmp.Or(confirmSitesAtNode(ctx, config), err)
	}
	if err != nil {
		return nil, err
	}
	return &Client{dispatcher: pool, getLayout: pool.GetTopology, getInstance: pool.GetInstance, copiesArguments: true, closeConnections: pool.Close}, nil
}

// confirmSitesAtNode fails if the node that lacks config.HomeSite may have missed the addition of a site.
func confirmSitesAtNode(ctx context.Context, config ClientConfig) error {
	site := config.HomeSite
	config.HomeSite, config.DisableDiscovery = "", true
	client, err := Dial(ctx, config)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }() // The caller reports another error.
	if !client.getLayout().LacksSite(site) {
		return txerror.New(CodeUnavailable, "HomeSite %q has just joined the cluster", site)
	}
	return topologyrecord.ConfirmSitesBySnapshot(ctx, client.dispatcher, client.getLayout())
}
