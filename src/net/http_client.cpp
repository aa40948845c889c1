#include "net/http_client.h"

#include <curl/curl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>
#include <algorithm>
#include <array>
#include <cctype>
#include <cstdlib>
#include <memory>
#include <set>

#include "base/check.h"
#include "base/pulse.h"
#include "base/text.h"
#include "net/address_book.h"
#include "net/system_ca_file.h"

namespace patchcensus {
namespace {

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

struct Sockets {
  std::set<curl_socket_t> open;
  bool met_silence = false;  // One was closed before its host had answered at all.
};

// A server may be a stranger's, and nobody reads more of an error than its beginning.
constexpr size_t most_head_bytes = 1 << 20;
constexpr size_t most_error_bytes = 1 << 20;

// A transfer that is slow but steady does not hang. One of under some 500 bytes a second does.
constexpr curl_off_t bytes_per_sign_of_life = 8 << 10;

struct Exchange {
  CURL* handle;
  const HttpRequest& request;
  Sockets& sockets;
  HttpResponse response;
  std::chrono::steady_clock::time_point start = std::chrono::steady_clock::now();
  const char* why_given_up = nullptr;
  bool has_whole_head = false;  // curl takes the end of the stream for the end of the head.
  bool was_sent = false;
  size_t head_bytes = 0;
  bool has_enough = false;  // Of an error's body.
  curl_off_t moved_at_last_sign_bytes = 0;
  curl_off_t delivered_bytes = 0;  // Of the request's body.
  std::chrono::steady_clock::time_point last_delivery = start;
};

// A handle owns its open connections and keeps them when it is reset.
struct Session {
  Sockets sockets;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle{curl_easy_init(), curl_easy_cleanup};
  std::map<std::string, std::set<std::string>> addresses;  // That each name had when last used.
};

Session& session_of_this_thread() {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  thread_local Session session;
  CHECK(started == CURLE_OK && session.handle, "libcurl did not start");
  return session;
}

int status_of(CURL* handle) {
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  return static_cast<int>(status);
}

size_t take_header(char* bytes, size_t /*one*/, size_t size, Exchange* exchange) {
  exchange->head_bytes += size;
  if (exchange->head_bytes > most_head_bytes) {
    exchange->why_given_up = "its headers are too long";
    return CURL_WRITEFUNC_ERROR;
  }
  const std::string_view line(bytes, size);
  if (line.starts_with("HTTP/")) exchange->has_whole_head = false;
  if (line.ends_with('\n') && trimmed(line).empty()) {
    exchange->has_whole_head = true;
    if (exchange->request.on_headers && status_of(exchange->handle) / 100 == 2) {
      exchange->request.on_headers(exchange->response.headers);
    }
  }
  if (line.starts_with("HTTP/") && exchange->request.follows_redirects) {
    exchange->response.headers.clear();  // They were those of a redirect.
  } else if (const size_t colon = line.find(':'); colon != std::string_view::npos) {
    std::string name(line.substr(0, colon));
    for (char& letter : name) letter = std::tolower(static_cast<unsigned char>(letter));
    exchange->response.headers[name] = trimmed(line.substr(colon + 1));
  }
  return size;
}

size_t take_body(char* bytes, size_t /*one*/, size_t size, Exchange* exchange) {
  if (exchange->request.range && status_of(exchange->handle) == 200) return CURL_WRITEFUNC_ERROR;
  if (exchange->request.on_body && status_of(exchange->handle) / 100 == 2) {
    return exchange->request.on_body({bytes, size}) ? size : CURL_WRITEFUNC_ERROR;
  }
  const size_t held_bytes = exchange->response.body.append(bytes, size).size();
  exchange->has_enough = status_of(exchange->handle) / 100 != 2 && held_bytes > most_error_bytes;
  return exchange->has_enough ? CURL_WRITEFUNC_ERROR : size;
}

// The servers that a control node starts must not inherit its connections.
curl_socket_t open_private_socket(Sockets* sockets, curlsocktype /*use*/, curl_sockaddr* peer) {
  const curl_socket_t opened = socket(peer->family, peer->socktype | SOCK_CLOEXEC, peer->protocol);
  if (opened >= 0) sockets->open.insert(opened);
  return opened;
}

tcp_info facts_of(curl_socket_t socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

int close_socket(Sockets* sockets, curl_socket_t socket) {
  sockets->met_silence |= facts_of(socket).tcpi_state == TCP_SYN_SENT;
  sockets->open.erase(socket);
  return close(socket);
}

// TCP has sent one packet twice more in vain, which takes at least 0.6 s. Idle sockets send
// nothing.
bool loses_packets(curl_socket_t socket) {
  return facts_of(socket).tcpi_retransmits >= 2;
}

// What curl has sent may still wait in our kernel, which holds megabytes.
bool is_overdue(Exchange& exchange, curl_off_t sent) {
  if (exchange.request.timeout_after_sending.count() == 0) return false;
  for (const curl_socket_t socket : exchange.sockets.open) {
    if (int waiting = 0; ioctl(socket, TIOCOUTQ, &waiting) == 0) sent -= waiting;
  }
  const auto now = std::chrono::steady_clock::now();
  if (sent > exchange.delivered_bytes) {
    exchange.delivered_bytes = sent;
    exchange.last_delivery = now;
  }
  return now - exchange.last_delivery > exchange.request.timeout_after_sending;
}

int watch_progress(Exchange* exchange, curl_off_t /*to_receive*/, curl_off_t received,
                   curl_off_t /*to_send*/, curl_off_t sent) {
  const curl_off_t moved_bytes = sent + (status_of(exchange->handle) / 100 == 2 ? received : 0);
  if (moved_bytes >= exchange->moved_at_last_sign_bytes + bytes_per_sign_of_life) {
    exchange->moved_at_last_sign_bytes = moved_bytes;
    show_life();
  }
  const HttpRequest& request = exchange->request;
  const auto waited = std::chrono::steady_clock::now() - exchange->start;
  if (request.answer_timeout.count() > 0 && waited > request.answer_timeout &&
      exchange->response.headers.empty()) {
    exchange->why_given_up = "it did not begin to answer";
  } else if (is_overdue(*exchange, sent)) {
    exchange->why_given_up = "it timed out";
  } else if (request.gives_up_on_lost_packets && waited > std::chrono::milliseconds(600) &&
             std::ranges::any_of(exchange->sockets.open, loses_packets)) {
    exchange->why_given_up = "packets to it are lost";
  }
  return exchange->why_given_up == nullptr ? 0 : 1;
}

int before_sending(Exchange* exchange, char* /*peer*/, char* /*own*/, int /*port*/,
                   int /*own_port*/) {
  if (!std::exchange(exchange->was_sent, true)) return CURL_PREREQFUNC_OK;
  exchange->why_given_up = "it broke off";
  return CURL_PREREQFUNC_ABORT;
}

HeaderList headers_of(const HttpRequest& request) {
  curl_slist* list = nullptr;
  for (const std::string& header : request.headers) list = curl_slist_append(list, header.c_str());
  list = curl_slist_append(list, "Expect:");  // Spares a large body a round trip.
  return {list, curl_slist_free_all};
}

void set_target(CURL* handle, const HttpRequest& request) {
  const char* exempt = std::getenv("no_proxy");
  if (exempt == nullptr) exempt = std::getenv("NO_PROXY");
  if (request.skips_proxy) exempt = "*";
  const std::string direct = exempt == nullptr ? "" : exempt;
  curl_easy_setopt(handle, CURLOPT_NOPROXY,
                   (direct == "*" ? direct : "localhost,127.0.0.0/8,::1," + direct).c_str());
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_FOLLOWLOCATION, long{request.follows_redirects});
  curl_easy_setopt(handle, CURLOPT_MAXREDIRS, 10L);
  if (request.accepts_compression) curl_easy_setopt(handle, CURLOPT_ACCEPT_ENCODING, "");
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (const auto& range = request.range) {
    curl_easy_setopt(handle, CURLOPT_RANGE,
                     fmt::format("{}-{}", range->first, range->end - 1).c_str());
  }
  if (request.method == "HEAD") {
    curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
  } else if (!request.body.empty() || request.method == "POST" || request.method == "PUT") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t(request.body.size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
  }
}

// A proxy looks up names itself, and may know ones that this machine does not.
bool may_use_proxy(const HttpRequest& request) {
  constexpr std::array names{"http_proxy", "https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"};
  return !request.skips_proxy &&
         std::ranges::any_of(names, [](const char* name) { return std::getenv(name) != nullptr; });
}

// For CURLOPT_RESOLVE. If the host has moved, the session's connections are closed, since libcurl
// keeps them by name.
Result<HeaderList> known_addresses(const HttpRequest& request, Session& session) {
  const bool asks_book = request.lookup_timeout.count() > 0 && !may_use_proxy(request);
  const auto host = asks_book ? named_host_of(request.url) : std::nullopt;
  if (!host) return HeaderList(nullptr, curl_slist_free_all);
  TRY_ASSIGN(const auto addresses, addresses_of(host->name, request.lookup_timeout));
  if (addresses.empty()) return HeaderList(nullptr, curl_slist_free_all);
  const std::set<std::string> now(addresses.begin(), addresses.end());
  if (!std::ranges::includes(now, std::exchange(session.addresses[host->name], now))) {
    session.handle.reset(curl_easy_init());
    CHECK(session.handle != nullptr, "libcurl did not start");
  }
  const std::string entry =
      fmt::format("{}:{}:{}", host->name, host->port, fmt::join(addresses, ","));
  return HeaderList(curl_slist_append(nullptr, entry.c_str()), curl_slist_free_all);
}

tl::unexpected<Error> no_answer(const HttpRequest& request, std::string_view reason) {
  return fail(Problem::unavailable, "{} gave no whole answer ({}); check that it can be reached.",
              request.url, reason);
}

void set_credentials(CURL* handle, const HttpRequest& request) {
  const TlsFiles& tls = request.tls;
  if (!tls.ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, tls.ca_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);  // Trust that authority and no other.
  } else if (const char* file = system_ca_file()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, file);
    // With a folder too, libcurl parses the whole file for each connection, which takes 50 ms. The
    // system's folder holds what its file does.
    if (std::getenv("SSL_CERT_FILE") == nullptr) curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
  if (!tls.cert_file.empty()) curl_easy_setopt(handle, CURLOPT_SSLCERT, tls.cert_file.c_str());
  if (!tls.key_file.empty()) curl_easy_setopt(handle, CURLOPT_SSLKEY, tls.key_file.c_str());
}

void set_connection(CURL* handle, const HttpRequest& request, Sockets& sockets) {
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_MAXCONNECTS, 16L);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, 128L * 1024);
  curl_easy_setopt(handle, CURLOPT_OPENSOCKETFUNCTION, open_private_socket);
  curl_easy_setopt(handle, CURLOPT_OPENSOCKETDATA, &sockets);
  curl_easy_setopt(handle, CURLOPT_CLOSESOCKETFUNCTION, close_socket);
  curl_easy_setopt(handle, CURLOPT_CLOSESOCKETDATA, &sockets);
  // Over HTTP/2 a request that timed out would leave its dead connection to the next one.
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, long{request.connect_timeout.count()});
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, long{request.timeout.count()});
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, long{request.stall_timeout.count()});
}

CURLcode perform(CURL* handle, const HttpRequest& request, Sockets& sockets) {
  sockets.met_silence = false;
  const CURLcode outcome = curl_easy_perform(handle);
  long sent_bytes = 0;
  curl_easy_getinfo(handle, CURLINFO_REQUEST_SIZE, &sent_bytes);
  if (outcome != CURLE_OPERATION_TIMEDOUT || sent_bytes > 0 || sockets.met_silence ||
      request.slow_connect_timeout.count() == 0) {
    return outcome;
  }
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, long{request.slow_connect_timeout.count()});
  return curl_easy_perform(handle);
}

}  // namespace

Result<HttpResponse> http_call(const HttpRequest& request) {
  Session& session = session_of_this_thread();
  const auto addresses = known_addresses(request, session);
  if (!addresses) return no_answer(request, addresses.error().message);
  CURL* handle = session.handle.get();
  Exchange exchange{handle, request, session.sockets, {}};
  const HeaderList headers = headers_of(request);
  std::array<char, CURL_ERROR_SIZE> detail{};
  set_target(handle, request);
  set_credentials(handle, request);
  set_connection(handle, request, session.sockets);
  curl_easy_setopt(handle, CURLOPT_RESOLVE, addresses->get());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, detail.data());
  curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, take_header);
  curl_easy_setopt(handle, CURLOPT_HEADERDATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, take_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, watch_progress);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  if (request.is_sent_once) {
    curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, before_sending);
    curl_easy_setopt(handle, CURLOPT_PREREQDATA, &exchange);
  }

  const CURLcode outcome = perform(handle, request, session.sockets);
  exchange.response.status = status_of(handle);
  curl_easy_reset(handle);
  if (outcome == CURLE_OK && !exchange.has_whole_head) exchange.why_given_up = "it broke off";
  if (request.range && exchange.response.status == 200 && exchange.has_whole_head) {
    return fail(Problem::failed,
                "{} ignores the Range header; let any proxy in between pass it on.", request.url);
  }
  if ((outcome != CURLE_OK && !exchange.has_enough) || !exchange.has_whole_head) {
    const char* reason = detail[0] != 0 ? detail.data() : curl_easy_strerror(outcome);
    return no_answer(request, exchange.why_given_up != nullptr ? exchange.why_given_up : reason);
  }
  return std::move(exchange.response);
}

}  // namespace patchcensus
