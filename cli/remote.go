package cli

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// defaultBasePort is the client port of the first node of `dev`, and the port of the default --url.
const defaultBasePort = 7400

// Remote holds the flags of a command that calls a node.
type Remote struct {
	// URL is the base URL of the node's client port, without a trailing slash.
	URL string
	// Timeout bounds the command, unless it is 0.
	Timeout time.Duration

	credentials auth.Credentials
}

// AddRemoteFlags adds --url, --timeout, --token-file and --ca-file to command and its subcommands. The result has their values
// once the command runs.
func AddRemoteFlags(command *cobra.Command, defaultTimeout time.Duration) *Remote {
	remote := &Remote{URL: fmt.Sprintf("http://127.0.0.1:%d", defaultBasePort)}
	command.PersistentFlags().Var((*urlValue)(&remote.URL), "url", "client URL of a node")
	command.PersistentFlags().DurationVar(&remote.Timeout, "timeout", defaultTimeout, "time limit of the command; 0 for none")
	remote.credentials.AddFlags(command.PersistentFlags())
	return remote
}

// NewContext returns the command's context, bounded by Timeout.
func (r *Remote) NewContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	if r.Timeout == 0 {
		return context.WithCancel(command.Context())
	}
	return context.WithTimeout(command.Context(), r.Timeout)
}

// Dial returns a client of the cluster at URL. The caller closes it.
func (r *Remote) Dial(ctx context.Context) (*fencetx.Client, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		// Without a deadline, fencetx.Dial would wait only for the failure timeout.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, dispatch.MaxConnectTime)
		defer cancel()
	}
	return fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{r.URL}, TokenFile: r.credentials.TokenFile, CAFile: r.credentials.CAFile})
}

// NewHTTPClient returns a client with the command's credentials, for the application's own service at URL.
func (r *Remote) NewHTTPClient() *http.Client { return r.credentials.NewHTTPClient() }

func (r *Remote) newAdminClient() *admin.Client { return admin.NewClientWith(r.NewHTTPClient(), r.URL) }

// urlValue is a pflag.Value that also accepts a bare host:port.
type urlValue string

func (v *urlValue) String() string { return string(*v) }

func (v *urlValue) Type() string { return "URL" }

func (v *urlValue) Set(text string) error {
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.User != nil || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return fmt.Errorf("expected a URL such as http://127.0.0.1:%d", defaultBasePort)
	}
	*v = urlValue(strings.TrimRight(parsed.String(), "/"))
	return nil
}
