#include "net/address_book.h"

#include <arpa/inet.h>
#include <curl/curl.h>
#include <netdb.h>
#include <array>
#include <condition_variable>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

namespace patchcensus {
namespace {

using Clock = std::chrono::steady_clock;
using Addresses = std::vector<std::string>;

constexpr std::chrono::seconds time_between_lookups(1);

Result<Addresses> look_up(const std::string& name) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &hints, &found); error != 0)
    return fail(Problem::unavailable, "Could not resolve host: {}: {}", name, gai_strerror(error));
  Addresses addresses;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    getnameinfo(each->ai_addr, each->ai_addrlen, text.data(), text.size(), nullptr, 0,
                NI_NUMERICHOST);
    if (std::strchr(text.data(), '%') != nullptr) continue;  // Neither library takes such a zone.
    addresses.push_back(each->ai_family == AF_INET6 ? fmt::format("[{}]", text.data())
                                                    : text.data());
  }
  freeaddrinfo(found);
  return addresses;
}

class AddressBook {
 public:
  Result<Addresses> get(const std::string& name, std::chrono::milliseconds patience) {
    std::unique_lock lock(mutex_);
    Entry& entry = entries_[name];
    if (Clock::now() >= entry.next_lookup) {
      std::thread([this, name, &entry] { renew(name, entry); }).detach();
      entry.next_lookup = Clock::time_point::max();
    }
    if (renewed_.wait_for(lock, patience, [&] { return entry.found.has_value(); }))
      return *entry.found;
    return fail(Problem::unavailable, "the name server has not yet answered for {}", name);
  }

 private:
  struct Entry {
    std::optional<Result<Addresses>> found;
    Clock::time_point next_lookup;
  };

  void renew(const std::string& name, Entry& entry) {
    Result<Addresses> found = look_up(name);
    const std::lock_guard lock(mutex_);
    if (found || !entry.found || !*entry.found) entry.found = std::move(found);
    entry.next_lookup = Clock::now() + time_between_lookups;
    renewed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable renewed_;
  std::map<std::string, Entry> entries_;
};

std::string part_of(CURLU* url, CURLUPart part) {
  char* text = nullptr;
  curl_url_get(url, part, &text, CURLU_DEFAULT_PORT | CURLU_PUNYCODE);
  const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
  return text == nullptr ? "" : text;
}

}  // namespace

std::optional<NamedHost> named_host_of(const std::string& url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  if (curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), CURLU_NON_SUPPORT_SCHEME) != CURLUE_OK)
    return std::nullopt;
  const std::string name = part_of(parsed.get(), CURLUPART_HOST);
  in_addr address{};
  if (name.empty() || name == "localhost" || name.ends_with(".localhost") ||
      name.starts_with('[') || inet_pton(AF_INET, name.c_str(), &address) == 1)
    return std::nullopt;
  return NamedHost{name, part_of(parsed.get(), CURLUPART_PORT)};
}

Result<Addresses> addresses_of(const std::string& name, std::chrono::milliseconds patience) {
  // A lookup cannot be stopped, so the book must outlast the end of main().
  static auto* const book = new AddressBook;
  return book->get(name, patience);
}

}  // namespace patchcensus
