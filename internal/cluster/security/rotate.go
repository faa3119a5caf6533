package security

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// The authorities of a bundle. The current one signs, and nodes and clients trust all that exist.
const (
	currentAuthorityFile = "ca.pem"
	nextAuthorityFile    = "next-ca.pem"
	// previousAuthorityFile holds only a certificate.
	previousAuthorityFile = "previous-ca.crt"
)

func (b Bundle) getPath(name string) string { return filepath.Join(string(b), name) }

func (b Bundle) hasFile(name string) bool {
	_, err := os.Stat(b.getPath(name))
	return err == nil
}

// RotateAuthority takes one step of replacing the certificate authority: "add" creates the next authority, "switch"
// makes it the one that signs, and "remove" ends the trust in the previous one. Generate then applies the step.
// Nodes whose files are one step apart accept each other. Repeating a step changes nothing.
func (b Bundle) RotateAuthority(step string) error {
	current, err := readKeyPair(b.getPath(currentAuthorityFile))
	if err != nil {
		return err
	}
	hasNext, hasPrevious := b.hasFile(nextAuthorityFile), b.hasFile(previousAuthorityFile)
	switch {
	case step == "add" && hasNext, step == "switch" && !hasNext && hasPrevious, step == "remove" && !hasNext && !hasPrevious:
		return nil
	case step == "add" && !hasPrevious:
		return createAuthority(b.getPath(nextAuthorityFile))
	case step == "switch" && hasNext:
		if err := disk.ReplaceFile(b.getPath(previousAuthorityFile), encodeCertificate(current.Leaf.Raw)); err != nil {
			return err
		}
		return os.Rename(b.getPath(nextAuthorityFile), b.getPath(currentAuthorityFile))
	case step == "remove" && !hasNext:
		return os.Remove(b.getPath(previousAuthorityFile))
	case hasNext:
		return fmt.Errorf("step is %q, expected switch", step)
	case hasPrevious:
		return fmt.Errorf("step is %q, expected remove", step)
	default:
		return fmt.Errorf("step is %q, expected add", step)
	}
}

// writeTrustedAuthorities writes the ca.crt of nodes and of clients.
func (b Bundle) writeTrustedAuthorities() error {
	certificates, err := os.ReadFile(b.getPath(previousAuthorityFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range []string{currentAuthorityFile, nextAuthorityFile} {
		if authority, err := readKeyPair(b.getPath(name)); err == nil {
			certificates = append(certificates, encodeCertificate(authority.Leaf.Raw)...)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(disk.ReplaceFile(b.GetAuthorityPath(), certificates), disk.ReplaceFile(filepath.Join(b.GetNodeDirectory(), authorityFile), certificates))
}
