#include "net/aws_signature.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <algorithm>
#include <array>

#include "net/sha256.h"

namespace patchcensus {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

Digest hmac(const auto& key, std::string_view text) {
  Digest digest{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(), nullptr);
  return digest;
}

// Cuts `text` short at `mark`, and returns what followed the mark.
std::string_view cut_at(char mark, std::string_view& text) {
  const size_t place = text.find(mark);
  const std::string_view rest = place == text.npos ? "" : text.substr(place + 1);
  text = text.substr(0, place);
  return rest;
}

}  // namespace

void sign(HttpRequest& request, const AwsKeys& keys, std::string_view region,
          std::string_view service, std::time_t now) {
  std::string_view host = request.url;
  host.remove_prefix(std::min(host.find("//") + 2, host.size()));
  const std::string_view query = cut_at('?', host);
  const std::string_view path = cut_at('/', host);
  const std::string time = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(now));
  const std::string day = time.substr(0, 8);
  const std::string body_hash = sha256_of(request.body);

  std::vector<std::string>& headers = request.headers;
  headers.insert(headers.end(), {fmt::format("host:{}", host), "x-amz-content-sha256:" + body_hash,
                                 "x-amz-date:" + time});
  if (!keys.session_token.empty()) headers.push_back("x-amz-security-token:" + keys.session_token);
  std::vector<std::string> covered;
  std::ranges::copy_if(headers, std::back_inserter(covered),
                       [](const std::string& header) { return header.front() >= 'a'; });
  std::ranges::sort(covered);
  std::string names;
  for (const std::string& header : covered) {
    names += (names.empty() ? "" : ";") + header.substr(0, header.find(':'));
  }
  const std::string canonical = fmt::format("{}\n/{}\n{}\n{}\n\n{}\n{}", request.method, path,
                                            query, fmt::join(covered, "\n"), names, body_hash);
  Digest key = hmac("AWS4" + keys.secret_key, day);
  key = hmac(hmac(hmac(key, region), service), "aws4_request");
  const std::string scope = fmt::format("{}/{}/{}/aws4_request", day, region, service);
  const Digest signature =
      hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope, sha256_of(canonical)));
  headers.push_back(fmt::format(
      "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={:02x}",
      keys.access_key, scope, names, fmt::join(signature, "")));
}

}  // namespace patchcensus
