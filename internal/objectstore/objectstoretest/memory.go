package objectstoretest

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// MemoryServer is an S3 server with a flat key space, in which an object and a prefix can have one name, as in Amazon S3
// and unlike in SeaweedFS. It has no multipart uploads, and checks no signature.
type MemoryServer struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// responseLimit is negative, or the number of bytes of an object after which a response is aborted.
	responseLimit int
}

// StartMemoryServer is Start for a MemoryServer.
func StartMemoryServer(t *testing.T) *MemoryServer {
	s := &MemoryServer{objects: map[string][]byte{}, responseLimit: -1}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	setEnvironment(t, server.URL)
	t.Setenv("AWS_REGION", "us-east-1")
	return s
}

// SetObject creates or replaces the object key.
func (s *MemoryServer) SetObject(key string, content []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects[key] = content
}

// GetObject returns nil if the object key is absent.
func (s *MemoryServer) GetObject(key string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.objects[key]
}

// LimitResponses closes the connection of each later download after byteCount bytes, or of none if that is negative.
func (s *MemoryServer) LimitResponses(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.responseLimit = byteCount
}

func getEntityTag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }

func (s *MemoryServer) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body := readPayload(request)
	response := httptest.NewRecorder()
	limit := s.executeRequest(response, request, body)
	maps.Copy(w.Header(), response.Header())
	w.WriteHeader(response.Code)
	if limit >= 0 && limit < response.Body.Len() {
		response.Body.Truncate(limit) // The server closes the connection of a body that is shorter than its Content-Length.
	}
	_, _ = response.Body.WriteTo(w) // The client may have closed the connection.
}

func (s *MemoryServer) executeRequest(w *httptest.ResponseRecorder, request *http.Request, body []byte) (responseLimit int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := strings.TrimPrefix(request.URL.Path, "/"+Bucket+"/")
	content, exists := s.objects[key]
	switch expectedTag := request.Header.Get("If-Match"); {
	case key == "":
		s.writeListing(w.Body, request.URL.Query().Get("prefix"))
	case exists && (request.Header.Get("If-None-Match") != "" || expectedTag != "" && expectedTag != getEntityTag(content)):
		http.Error(w, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
	case request.Method == http.MethodPut:
		s.objects[key] = body
		w.Header().Set("ETag", getEntityTag(body))
	case request.Method == http.MethodDelete:
		delete(s.objects, key)
		w.WriteHeader(http.StatusNoContent)
	case !exists:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	default:
		w.Header().Set("ETag", getEntityTag(content))
		http.ServeContent(w, request, "", time.Unix(1, 0), bytes.NewReader(content))
		return s.responseLimit
	}
	return -1
}

func (s *MemoryServer) writeListing(output *bytes.Buffer, prefix string) {
	entries := map[string]bool{}
	for key := range s.objects {
		if rest, hasPrefix := strings.CutPrefix(key, prefix); !hasPrefix {
			continue
		} else if name, _, isDirectory := strings.Cut(rest, "/"); isDirectory {
			entries["<CommonPrefixes><Prefix>"+prefix+name+"/</Prefix></CommonPrefixes>"] = true
		} else {
			entries["<Contents><Key>"+key+"</Key></Contents>"] = true
		}
	}
	output.WriteString("<ListBucketResult>" + strings.Join(slices.Sorted(maps.Keys(entries)), "") + "</ListBucketResult>")
}

// readPayload removes the framing of a body that is signed in chunks.
func readPayload(request *http.Request) (payload []byte) {
	body, _ := io.ReadAll(request.Body) // The tests abort no upload.
	if request.Header.Get("X-Amz-Decoded-Content-Length") == "" {
		return body
	}
	for {
		header, rest, _ := bytes.Cut(body, []byte("\r\n"))
		var size int
		if _, err := fmt.Sscanf(string(header), "%x", &size); err != nil || size == 0 {
			return payload
		}
		payload, body = append(payload, rest[:size]...), rest[size+len("\r\n"):]
	}
}
