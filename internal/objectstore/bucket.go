// Package objectstore reads and writes the objects of an S3 bucket.
//
// Invariant: an object appears whole or not at all, and replaces only the version that its writer has accepted.
package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// Scheme starts the URL of an object.
	Scheme          = "s3://"
	defaultEndpoint = "https://s3.amazonaws.com"
)

// Bucket is safe for concurrent use.
type Bucket struct {
	client *minio.Core
	name   string
}

// Open returns the bucket and the key of s3://BUCKET/KEY, and contacts no server. The query parameters endpoint and region
// override the environment variables of AWS. The credentials are those of the environment or of the shared credentials file.
func Open(location string) (_ *Bucket, key string, _ error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.User != nil || parsed.Fragment != "" {
		// The message omits location, which may have a secret.
		return nil, "", errors.New("expected s3://BUCKET/KEY; give the credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	if err := s3utils.CheckValidBucketName(parsed.Host); err != nil {
		return nil, "", fmt.Errorf("bucket %q: %w", parsed.Host, err)
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, "", fmt.Errorf("the query of the s3:// URL: %w", err)
	}
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, "", fmt.Errorf("the s3:// URL has the parameter %q; expected endpoint or region", name)
		}
	}
	client, err := newClient(
		cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint),
		cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")))
	return &Bucket{client: client, name: parsed.Host}, strings.TrimPrefix(parsed.Path, "/"), err
}

func newClient(endpoint, region string) (*minio.Core, error) {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.User != nil || strings.Trim(parsed.Path, "/") != "" {
		return nil, errors.New("the S3 endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	return minio.NewCore(parsed.Host, &minio.Options{
		Secure: parsed.Scheme == "https", Region: region,
		Creds: credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
	})
}

// GetURL returns the URL of the object key, without parameters.
func (b *Bucket) GetURL(key string) string { return Scheme + b.name + "/" + key }

// wrapError names the object, and makes the error for an absent one match fs.ErrNotExist. That for a closed
// connection does not match the end of a file.
func (b *Bucket) wrapError(operation, key string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	} else if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the connection to the server has closed: " + err.Error())
	}
	return &fs.PathError{Op: operation, Path: b.GetURL(key), Err: err}
}

// HasObject reports whether an object with content has the name of the prefix directory. Amazon S3 allows both at once.
// An object that the credentials may not read counts as absent, because their rights may cover only the prefix.
func (b *Bucket) HasObject(ctx context.Context, directory string) (bool, error) {
	key := strings.TrimRight(directory, "/")
	if key == "" {
		return false, nil
	}
	info, err := b.client.StatObject(ctx, b.name, key, minio.StatObjectOptions{})
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.AccessDenied {
		return false, nil
	}
	return err == nil && info.Size != 0, b.wrapError("open", key, err)
}

// ListNames returns the names of the objects directly below the prefix directory, in ascending order.
func (b *Bucket) ListNames(ctx context.Context, directory string) ([]string, error) {
	names, _, err := b.listEntries(ctx, directory)
	return names, err
}

func (b *Bucket) listEntries(ctx context.Context, directory string) (names, directories []string, _ error) {
	prefix := strings.TrimLeft(path.Clean("/"+directory)+"/", "/")
	for info := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
		if info.Err != nil {
			return nil, nil, b.wrapError("list", directory, info.Err)
		}
		if !strings.HasSuffix(info.Key, "/") {
			names = append(names, path.Base(info.Key))
		} else if info.Key != prefix {
			directories = append(directories, path.Base(info.Key))
		}
	}
	// The iterator ends without an error when ctx does.
	return names, directories, ctx.Err()
}
