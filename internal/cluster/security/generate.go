package security

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	authorityValidity = 10 * 365 * 24 * time.Hour
	// clockSkewMargin makes a new certificate valid on a machine whose clock is behind.
	clockSkewMargin = time.Hour
)

var (
	nodeUsages      = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)
)

// Bundle is the path of a directory that holds all credentials of one cluster.
type Bundle string

// GetNodeDirectory returns the value of --security-dir.
func (b Bundle) GetNodeDirectory() string { return filepath.Join(string(b), "node") }

// GetAuthorityPath returns the path of the certificate with which clients verify a gateway.
func (b Bundle) GetAuthorityPath() string { return filepath.Join(string(b), "client", authorityFile) }

// GetAPIKeyPath returns the path of the API key with the given permission.
func (b Bundle) GetAPIKeyPath(permission Permission) string {
	return filepath.Join(string(b), "client", permission.String()+".key")
}

// ReadClientCredentials returns what a client with the given permission needs.
func (b Bundle) ReadClientCredentials(permission Permission) (config *tls.Config, apiKey string, err error) {
	authorities, authorityErr := ReadAuthorities(b.GetAuthorityPath())
	key, keyErr := os.ReadFile(b.GetAPIKeyPath(permission))
	return &tls.Config{RootCAs: authorities}, string(bytes.TrimSpace(key)), errors.Join(authorityErr, keyErr)
}

// Generate issues new node and gateway certificates, the latter for hosts and loopback. It creates the certificate
// authority and each API key only if its file does not exist, so repeating it renews a running cluster.
// Empty hosts keeps those of the previous gateway certificate.
func (b Bundle) Generate(hosts []string, validity time.Duration) error {
	if validity <= 0 || validity > authorityValidity {
		return fmt.Errorf("validity is %s, expected more than 0 and at most %s", validity, authorityValidity)
	}
	gateway, err := newGatewayTemplate(hosts)
	if err != nil {
		return err
	}
	if previous, err := readKeyPair(filepath.Join(b.GetNodeDirectory(), gatewayFile)); err == nil && len(hosts) == 0 {
		gateway.DNSNames, gateway.IPAddresses = previous.Leaf.DNSNames, previous.Leaf.IPAddresses
	}
	if err := errors.Join(os.MkdirAll(b.GetNodeDirectory(), 0o700), os.MkdirAll(filepath.Dir(b.GetAuthorityPath()), 0o700)); err != nil {
		return err
	}
	authority, err := b.readOrCreateAuthority()
	if err != nil {
		return err
	}
	if err := b.writeTrustedAuthorities(); err != nil {
		return err
	}
	node := &x509.Certificate{Subject: pkix.Name{CommonName: NodeName}, DNSNames: []string{NodeName}, ExtKeyUsage: nodeUsages}
	return errors.Join(
		writeKeyPair(filepath.Join(b.GetNodeDirectory(), nodeFile), node, validity, &authority),
		writeKeyPair(filepath.Join(b.GetNodeDirectory(), gatewayFile), gateway, validity, &authority),
		b.createMissingAPIKey(Read), b.createMissingAPIKey(Write), b.createMissingAPIKey(Admin),
	)
}

func newGatewayTemplate(hosts []string) (*x509.Certificate, error) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "veclog gateway"}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, hosts...) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if hostNamePattern.MatchString(host) && !strings.EqualFold(host, NodeName) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return nil, fmt.Errorf("host is %q, expected an IP address or a DNS name other than %s, without a port", host, NodeName)
		}
	}
	return template, nil
}

func (b Bundle) readOrCreateAuthority() (tls.Certificate, error) {
	path := b.getPath(currentAuthorityFile)
	if authority, err := readKeyPair(path); !errors.Is(err, fs.ErrNotExist) {
		return authority, err
	}
	if _, err := os.Stat(filepath.Join(b.GetNodeDirectory(), authorityFile)); err == nil {
		return tls.Certificate{}, fmt.Errorf("%s does not exist; restore it to renew these credentials, or use an empty directory", path)
	}
	if err := createAuthority(path); err != nil {
		return tls.Certificate{}, err
	}
	return readKeyPair(path)
}

func createAuthority(path string) error {
	return writeKeyPair(path, &x509.Certificate{
		Subject: pkix.Name{CommonName: "veclog authority " + rand.Text()[:8]},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, authorityValidity, nil)
}

// writeKeyPair writes a new private key with its certificate, which is self-signed if issuer is nil.
func writeKeyPair(path string, template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkewMargin), time.Now().Add(validity)
	template.KeyUsage |= x509.KeyUsageDigitalSignature
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(path, append(encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...))
}

// createMissingAPIKey appends the hash before it writes the key, so that every key file holds a valid key.
func (b Bundle) createMissingAPIKey(permission Permission) error {
	if _, err := os.Stat(b.GetAPIKeyPath(permission)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	key, _, err := b.AddAPIKey(permission.String(), nil)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(b.GetAPIKeyPath(permission), []byte(key+"\n"))
}

// AddAPIKey stores the hash of a new key, which is limited to collections unless that is empty. It needs only the node directory.
func (b Bundle) AddAPIKey(level string, collections []string) (key string, grant Grant, err error) {
	key = "veclog_" + rand.Text()
	hash := sha256.Sum256([]byte(key))
	if grant, err = parseGrant(level, hash, collections); err != nil {
		return "", Grant{}, err
	}
	if _, err := os.Stat(b.GetNodeDirectory()); err != nil {
		return "", Grant{}, err
	}
	path := filepath.Join(b.GetNodeDirectory(), apiKeysFile)
	hashes, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		hashes = []byte("# PERMISSION SHA256-OF-KEY [COLLECTION,...]")
	} else if err != nil {
		return "", Grant{}, err
	}
	line := strings.TrimSpace(fmt.Sprintf("%s %x %s", level, hash, strings.Join(collections, ",")))
	hashes = fmt.Appendf(bytes.TrimSpace(hashes), "\n%s # created %s\n", line, time.Now().UTC().Format(time.RFC3339))
	return key, grant, disk.ReplaceFile(path, hashes)
}

func encodeCertificate(certificate []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}
