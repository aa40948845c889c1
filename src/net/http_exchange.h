// One request on a libcurl handle, for http_client.h and http_pool.h alike.
#pragma once

#include <curl/curl.h>
#include <array>
#include <memory>
#include <set>

#include "base/pulse.h"
#include "net/http_client.h"

namespace patchcensus {

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

// Those of one set of connections, which it must outlive.
struct CurlSockets {
  std::set<curl_socket_t> open;
  uint64_t silences = 0;  // How many were closed before their host had answered at all.
};

void start_libcurl();

[[nodiscard]] tl::unexpected<Error> no_answer(const HttpRequest& request, std::string_view reason);

struct CurlExchange {
  CURL* handle;
  const HttpRequest& request;
  CurlSockets& sockets;
  Pulse* pulse;  // Gets the signs of life. It may be null.

  // Where other exchanges use `sockets` at the same time, the one that is known to be ours.
  const curl_socket_t* own_socket = nullptr;

  HttpResponse response;
  HeaderList headers{nullptr, curl_slist_free_all};
  std::array<char, CURL_ERROR_SIZE> detail{};
  std::chrono::steady_clock::time_point start = std::chrono::steady_clock::now();
  uint64_t silences_before = sockets.silences;
  const char* why_given_up = nullptr;
  bool has_whole_head = false;  // curl takes the end of the stream for the end of the head.
  bool was_sent = false;
  bool is_second_try = false;
  size_t head_bytes = 0;
  bool has_enough = false;  // Of an error's body.
  curl_off_t moved_at_last_sign_bytes = 0;
  curl_off_t delivered_bytes = 0;  // Of the request's body.
  std::chrono::steady_clock::time_point last_delivery = start;

  // Sets the handle's options. Requires: the exchange does not move afterwards.
  void set_up();

  // Whether the handle should be run once more, as `slow_connect_timeout` asks.
  [[nodiscard]] bool tries_again_after(CURLcode outcome);

  // Resets the handle.
  [[nodiscard]] Result<HttpResponse> end(CURLcode outcome);
};

}  // namespace patchcensus
