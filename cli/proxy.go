package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/url"

	"golang.org/x/net/http2"
)

// A node's client port advertises these HTTP/2 settings, in every release. A proxy advertises its own.
const nodeMaxConcurrentStreams, nodeMaxHeaderListSize = 4096, 65856

// IsDirect reports whether a connection to URL is known to end at a node, and not at an HTTP proxy, which may repeat
// a request. It opens one connection, and sends no token.
func (r *Remote) IsDirect(ctx context.Context) bool {
	connection, err := r.dialHTTP2(ctx)
	if err != nil {
		return false
	}
	defer func() { _ = connection.Close() }()                         // The result is already known.
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })() // Closing ends the read below.
	framer := http2.NewFramer(connection, connection)
	framer.SetMaxReadFrameSize(1 << 10)
	if _, err := io.WriteString(connection, http2.ClientPreface); err != nil || framer.WriteSettings() != nil {
		return false
	}
	frame, _ := framer.ReadFrame() // A failure gives nil.
	settings, isSettings := frame.(*http2.SettingsFrame)
	if !isSettings {
		return false
	}
	streamCount, _ := settings.Value(http2.SettingMaxConcurrentStreams)
	headerBytes, _ := settings.Value(http2.SettingMaxHeaderListSize)
	return streamCount == nodeMaxConcurrentStreams && headerBytes == nodeMaxHeaderListSize
}

func (r *Remote) dialHTTP2(ctx context.Context) (net.Conn, error) {
	parsed, err := url.Parse(r.URL)
	if err != nil {
		return nil, err
	}
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme))
	if parsed.Scheme == "http" {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	config, err := r.credentials.LoadTLSConfig()
	if err != nil {
		return nil, err
	}
	config = cmp.Or(config.Clone(), &tls.Config{})
	config.NextProtos = []string{http2.NextProtoTLS}
	return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
}
