package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// The files of a node's security directory.
const (
	authorityFile = "ca.crt"
	nodeFile      = "node.pem"
	gatewayFile   = "gateway.pem"
	apiKeysFile   = "api-keys"
)

// credentials is the immutable content of a security directory.
type credentials struct {
	authorities *x509.CertPool
	// authoritiesReplaced is closed once credentials with other authorities are in force.
	authoritiesReplaced chan struct{}
	// gateway is nil if its file does not exist.
	node, gateway []tls.Certificate
	expiry        time.Time
	grants        map[keyHash]Grant
	// reloadError is why a part of these credentials is that of an earlier read, or nil.
	reloadError error
}

func readCredentials(directory string) (*credentials, error) {
	c, err := readCertificates(directory)
	if err == nil {
		c.grants, err = readAPIKeys(filepath.Join(directory, apiKeysFile))
	}
	return c, err
}

// rereadCredentials keeps the certificates or the grants of previous if their own files are invalid, and then also returns an error.
func rereadCredentials(directory string, previous credentials) (*credentials, error) {
	c, certificateErr := readCertificates(directory)
	if certificateErr != nil {
		c = &previous
	}
	grants, keyErr := readAPIKeys(filepath.Join(directory, apiKeysFile))
	if keyErr != nil {
		grants = previous.grants
	}
	c.grants, c.reloadError = grants, errors.Join(certificateErr, keyErr)
	return c, c.reloadError
}

// readCertificates returns credentials without grants.
func readCertificates(directory string) (*credentials, error) {
	authorities, err := ReadAuthorities(filepath.Join(directory, authorityFile))
	if err != nil {
		return nil, err
	}
	node, chain, err := readNodeCertificate(filepath.Join(directory, nodeFile), authorities)
	if err != nil {
		return nil, err
	}
	c := &credentials{authorities: authorities, authoritiesReplaced: make(chan struct{}), node: []tls.Certificate{node}}
	if gateway, err := readKeyPair(filepath.Join(directory, gatewayFile)); err == nil {
		c.gateway, chain = []tls.Certificate{gateway}, append(chain, gateway.Leaf)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	c.expiry = slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	return c, nil
}

// ReadAuthorities reads the certificate authorities of a PEM file.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

// readKeyPair reads a certificate chain and its private key from one file, so that both are replaced atomically.
func readKeyPair(path string) (tls.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return pair, fmt.Errorf("%s: %w", path, err)
	}
	return pair, nil
}

// readNodeCertificate verifies the certificate as its peers will, so that a mistake is reported at startup.
func readNodeCertificate(path string, authorities *x509.CertPool) (pair tls.Certificate, chain []*x509.Certificate, err error) {
	if pair, err = readKeyPair(path); err != nil {
		return pair, nil, err
	}
	options := x509.VerifyOptions{DNSName: NodeName, Roots: authorities, Intermediates: x509.NewCertPool()}
	intermediates, err := x509.ParseCertificates(slices.Concat(pair.Certificate[1:]...))
	if err != nil {
		return pair, nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, intermediate := range intermediates {
		options.Intermediates.AddCert(intermediate)
	}
	for _, usage := range nodeUsages {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		chains, err := pair.Leaf.Verify(options)
		if err != nil {
			return pair, nil, fmt.Errorf("%s: %w", path, err)
		}
		chain = chains[0]
	}
	return pair, chain, nil
}
