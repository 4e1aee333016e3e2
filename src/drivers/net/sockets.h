#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <optional>

#include "net/frame_signer.h"

namespace trainline::net {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Endpoint = asio::ip::tcp::endpoint;
// Naming the executor spares every operation a type-erased call.
using Socket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;

// One that has shaken hands.
struct Connection {
  Socket socket;
  Signers signers;
};

// Those of one link.
struct Connections {
  Connection messages;
  std::optional<Connection> bulk;
};

// Sets the options that every link has. Accepted sockets inherit them from their listener.
void tune(int socket);

// Both ends of the connection have one address, so no machine or cable between them can fail.
bool is_within_machine(const Socket& socket);
// For such a connection. A rare probe still finds a reset that a full queue has dropped.
void probe_seldom(int socket);

// Closes with a reset, so that what is still queued is dropped and the port is free at once.
void reset(Socket& socket);

// Of a name's addresses, the one that both its listener and its callers use: IPv4 if there is one.
Endpoint preferred(const asio::ip::tcp::resolver::results_type& addresses);

}  // namespace trainline::net
