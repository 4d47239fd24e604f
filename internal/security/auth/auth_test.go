package auth

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
)

func TestTokenReachesNeitherPlainHTTPNorARedirectTarget(t *testing.T) {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/redirect" {
			writer.Header().Set("Location", "/")
			writer.WriteHeader(http.StatusFound)
			return
		}
		_, _ = io.WriteString(writer, request.Header.Get("Authorization"))
	})
	plain, secure := httptest.NewServer(handler), httptest.NewTLSServer(handler)
	defer plain.Close()
	defer secure.Close()
	client := Credentials{Token: "secret", TLS: secure.Client().Transport.(*http.Transport).TLSClientConfig}.NewHTTPClient()
	for url, expected := range map[string]string{plain.URL: "", secure.URL: "Bearer secret", secure.URL + "/redirect": ""} {
		response, err := client.Get(url)
		if err != nil {
			t.Fatal(err)
		}
		if body, err := io.ReadAll(response.Body); err != nil || string(body) != expected {
			t.Errorf("%s received %q, %v; expected %q", url, body, err, expected)
		}
		_ = response.Body.Close()
	}
}

func BenchmarkAuthenticateRequest(b *testing.B) {
	list, path := &ClientList{}, filepath.Join(b.TempDir(), "clients.toml")
	token, err := list.IssueToken(Client{Name: "client", Rights: []Right{RightApplication}})
	if err == nil {
		err = config.WriteFile(path, list)
	}
	if err != nil {
		b.Fatal(err)
	}
	authenticator, err := NewAuthenticator(path, nil)
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header.Set("Authorization", "Bearer "+token)
	for err == nil && b.Loop() {
		_, err = authenticator.AuthenticateRequest(request)
	}
	if err != nil {
		b.Fatal(err)
	}
}

func TestTransportRereadsTokenFile(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Received", request.Header.Get("Authorization"))
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "client.token")
	client := Credentials{TokenFile: path, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig}.NewHTTPClient()
	for _, step := range []struct{ content, expected string }{{"first", "first"}, {"", "first"}, {"second", "second"}} {
		if err := os.WriteFile(path, []byte(step.content), 0o600); err != nil {
			t.Fatal(err)
		}
		response, err := client.Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if received := response.Header.Get("Received"); received != "Bearer "+step.expected {
			t.Errorf("file content %q sent %q, expected the token %q", step.content, received, step.expected)
		}
	}
}
