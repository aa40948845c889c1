#include "net/http_exchange.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>
#include <algorithm>
#include <cctype>
#include <cstdlib>

#include "base/check.h"
#include "base/text.h"
#include "net/system_ca_file.h"

namespace patchcensus {
namespace {

// A server may be a stranger's, and nobody reads more of an error than its beginning.
constexpr size_t most_head_bytes = 1 << 20;
constexpr size_t most_error_bytes = 1 << 20;

// A transfer that is slow but steady does not hang. One of under some 500 bytes a second does.
constexpr curl_off_t bytes_per_sign_of_life = 8 << 10;

int status_of(CURL* handle) {
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  return static_cast<int>(status);
}

size_t take_header(char* bytes, size_t /*one*/, size_t size, CurlExchange* exchange) {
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

size_t take_body(char* bytes, size_t /*one*/, size_t size, CurlExchange* exchange) {
  if (exchange->request.range && status_of(exchange->handle) == 200) return CURL_WRITEFUNC_ERROR;
  if (exchange->request.on_body && status_of(exchange->handle) / 100 == 2) {
    return exchange->request.on_body({bytes, size}) ? size : CURL_WRITEFUNC_ERROR;
  }
  const size_t held_bytes = exchange->response.body.append(bytes, size).size();
  exchange->has_enough = status_of(exchange->handle) / 100 != 2 && held_bytes > most_error_bytes;
  return exchange->has_enough ? CURL_WRITEFUNC_ERROR : size;
}

// The servers that a control node starts must not inherit its connections.
curl_socket_t open_private_socket(CurlSockets* sockets, curlsocktype /*use*/, curl_sockaddr* peer) {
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

int close_socket(CurlSockets* sockets, curl_socket_t socket) {
  if (facts_of(socket).tcpi_state == TCP_SYN_SENT) ++sockets->silences;
  sockets->open.erase(socket);
  return close(socket);
}

// TCP has sent one packet twice more in vain, which takes at least 0.6 s. Idle sockets send
// nothing.
bool loses_packets(curl_socket_t socket) {
  return facts_of(socket).tcpi_retransmits >= 2;
}

// What curl has sent may still wait in our kernel, which holds megabytes.
bool is_overdue(CurlExchange& exchange, curl_off_t sent) {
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

int watch_progress(CurlExchange* exchange, curl_off_t /*to_receive*/, curl_off_t received,
                   curl_off_t /*to_send*/, curl_off_t sent) {
  const curl_off_t moved_bytes = sent + (status_of(exchange->handle) / 100 == 2 ? received : 0);
  if (moved_bytes >= exchange->moved_at_last_sign_bytes + bytes_per_sign_of_life) {
    exchange->moved_at_last_sign_bytes = moved_bytes;
    if (exchange->pulse != nullptr) exchange->pulse->on_step();
  }
  const HttpRequest& request = exchange->request;
  const auto waited = std::chrono::steady_clock::now() - exchange->start;
  if (request.answer_timeout.count() > 0 && waited > request.answer_timeout &&
      exchange->response.headers.empty()) {
    exchange->why_given_up = "it did not begin to answer";
  } else if (is_overdue(*exchange, sent)) {
    exchange->why_given_up = "it timed out";
  } else if (request.gives_up_on_lost_packets && waited > std::chrono::milliseconds(600) &&
             (exchange->own_socket != nullptr
                  ? loses_packets(*exchange->own_socket)
                  : std::ranges::any_of(exchange->sockets.open, loses_packets))) {
    exchange->why_given_up = "packets to it are lost";
  }
  return exchange->why_given_up == nullptr ? 0 : 1;
}

int before_sending(CurlExchange* exchange, char* /*peer*/, char* /*own*/, int /*port*/,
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

void set_credentials(CURL* handle, const HttpRequest& request) {
  const TlsFiles& tls = request.tls;
  if (!tls.ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, tls.ca_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);  // Trust that authority and no other.
    // Only Windows asks for its list of revoked certificates, which a cluster's own does not keep.
    curl_easy_setopt(handle, CURLOPT_SSL_OPTIONS, long{CURLSSLOPT_REVOKE_BEST_EFFORT});
  } else if (const char* file = system_ca_file()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, file);
    // With a folder too, libcurl parses the whole file for each connection, which takes 50 ms. The
    // system's folder holds what its file does.
    if (std::getenv("SSL_CERT_FILE") == nullptr) curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
  if (!tls.cert_file.empty()) curl_easy_setopt(handle, CURLOPT_SSLCERT, tls.cert_file.c_str());
  if (!tls.key_file.empty()) curl_easy_setopt(handle, CURLOPT_SSLKEY, tls.key_file.c_str());
}

void set_connection(CURL* handle, const HttpRequest& request, CurlSockets& sockets) {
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

}  // namespace

void start_libcurl() {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  CHECK(started == CURLE_OK, "libcurl did not start");
}

tl::unexpected<Error> no_answer(const HttpRequest& request, std::string_view reason) {
  return fail(Problem::unavailable, "{} gave no whole answer ({}); check that it can be reached.",
              request.url, reason);
}

void CurlExchange::set_up() {
  headers = headers_of(request);
  set_target(handle, request);
  set_credentials(handle, request);
  set_connection(handle, request, sockets);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, detail.data());
  curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, take_header);
  curl_easy_setopt(handle, CURLOPT_HEADERDATA, this);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, take_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, this);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, watch_progress);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, this);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  if (request.is_sent_once) {
    curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, before_sending);
    curl_easy_setopt(handle, CURLOPT_PREREQDATA, this);
  }
}

bool CurlExchange::tries_again_after(CURLcode outcome) {
  long sent_bytes = 0;
  curl_easy_getinfo(handle, CURLINFO_REQUEST_SIZE, &sent_bytes);
  if (outcome != CURLE_OPERATION_TIMEDOUT || sent_bytes > 0 ||
      sockets.silences != silences_before || request.slow_connect_timeout.count() == 0 ||
      std::exchange(is_second_try, true)) {
    return false;
  }
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, long{request.slow_connect_timeout.count()});
  return true;
}

Result<HttpResponse> CurlExchange::end(CURLcode outcome) {
  response.status = status_of(handle);
  curl_easy_reset(handle);
  if (outcome == CURLE_OK && !has_whole_head) why_given_up = "it broke off";
  if (request.range && response.status == 200 && has_whole_head) {
    return fail(Problem::failed,
                "{} ignores the Range header; let any proxy in between pass it on.", request.url);
  }
  if ((outcome != CURLE_OK && !has_enough) || !has_whole_head) {
    const char* reason = detail[0] != 0 ? detail.data() : curl_easy_strerror(outcome);
    return no_answer(request, why_given_up != nullptr ? why_given_up : reason);
  }
  return std::move(response);
}

}  // namespace patchcensus
