package disk

import "golang.org/x/sys/unix"

func exchangeFiles(firstPath, secondPath string) error {
	return unix.Renameat2(unix.AT_FDCWD, firstPath, unix.AT_FDCWD, secondPath, unix.RENAME_EXCHANGE)
}
