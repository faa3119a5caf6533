package etcdserver

import (
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// peerRequestTimeout bounds the transfer of a leader's snapshot.
const peerRequestTimeout = 5 * time.Minute

// listenForPeers opens the address of etcd's replication.
func (c Config) listenForPeers(tlsInfo transport.TLSInfo) (net.Listener, error) {
	return transport.NewListenerWithOpts(c.PeerListenAddress, c.buildURLs(c.PeerListenAddress)[0].Scheme,
		transport.WithTLSInfo(&tlsInfo), transport.WithSocketOpts(&transport.SocketOpts{}),
		transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
}

// servePeers serves etcd's replication on listener until stop is called.
func servePeers(listener net.Listener, server *etcdserver.EtcdServer) (stop func()) {
	// etcd's peers use HTTP/1.1, although its TLS settings also offer HTTP/2.
	peerServer := &http.Server{Handler: etcdhttp.NewPeerHandler(server.Logger(), server), ReadTimeout: peerRequestTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = peerServer.Serve(plainListener{listener}) }()
	return func() {
		peerServer.Close()
		listener.Close() // Close does not close a listener that Serve has not yet taken.
	}
}

// plainListener hides the TLS state of its connections from net/http, which then negotiates no protocol.
type plainListener struct{ net.Listener }

func (l plainListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return struct{ net.Conn }{connection}, nil
}
