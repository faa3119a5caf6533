package etcdserver

import (
	"context"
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

const (
	// peerRequestTimeout bounds the transfer of a leader's snapshot.
	peerRequestTimeout = 5 * time.Minute
	// memberListTimeout is well below the 10 s for which a joining member waits for each peer.
	memberListTimeout = 3 * time.Second
)

// listenForPeers opens the address of etcd's replication.
func (c Config) listenForPeers(tlsInfo transport.TLSInfo) (net.Listener, error) {
	return transport.NewListenerWithOpts(c.PeerListenAddress, c.buildURLs(c.PeerListenAddress)[0].Scheme,
		transport.WithTLSInfo(&tlsInfo), transport.WithSocketOpts(&transport.SocketOpts{}),
		transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
}

// servePeers serves etcd's replication on listener until stop is called.
func servePeers(listener net.Listener, server *etcdserver.EtcdServer) (stop func()) {
	// etcd's peers use HTTP/1.1, although its TLS settings also offer HTTP/2.
	peerServer := &http.Server{Handler: newPeerHandler(server), ReadTimeout: peerRequestTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = peerServer.Serve(plainListener{listener}) }()
	return func() {
		peerServer.Close()
		listener.Close() // Close does not close a listener that Serve has not yet taken.
	}
}

// newPeerHandler returns the member list only once that is current. A joining member reads the list from the first peer that
// answers with one, and refuses to start if it lacks the new member, as that of a peer with a hung disk or without links does.
func newPeerHandler(server *etcdserver.EtcdServer) http.Handler {
	handler := etcdhttp.NewPeerHandler(server.Logger(), server)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/members" {
			ctx, cancel := context.WithTimeout(request.Context(), memberListTimeout)
			defer cancel()
			if err := server.LinearizableReadNotify(ctx); err != nil {
				http.Error(writer, "the member list may be outdated: "+err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		handler.ServeHTTP(writer, request)
	})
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
