package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func TestInstanceRoleTokenIsNotValidatedAsAnS3Result(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == credentials.DefaultIAMSecurityCredsPath+"text" {
			fmt.Fprint(writer, `{"Code": "Success", "AccessKeyId": "role-key", "SecretAccessKey": "secret"}`)
		} else {
			fmt.Fprint(writer, "text")
		}
	}))
	defer server.Close()
	for _, name := range []string{"AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_WEB_IDENTITY_TOKEN_FILE"} {
		t.Setenv(name, "")
	}
	client, err := newS3Client(url.Values{"endpoint": {server.URL}}, time.Second)
	require.NoError(t, err)
	value, err := newIAMCredentials(server.URL, &http.Transport{}).GetWithContext(client.current.Load().CredContext())
	require.NoError(t, err)
	require.Equal(t, "role-key", value.AccessKeyID)
}
