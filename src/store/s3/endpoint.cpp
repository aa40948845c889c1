#include "store/s3/endpoint.h"

#include <regex>

#include "net/url.h"
#include "store/keys.h"

namespace patchcensus {
namespace {

constexpr std::string_view scheme = "s3://";
constexpr size_t longest_endpoint_bytes = 2000;

// Such as "https://s3.dualstack", "eu-west-1" and ".amazonaws.com". The global one has no region.
struct PublicEndpoint {
  std::string service;
  std::string region;
  std::string domain;
};

std::optional<PublicEndpoint> as_public_endpoint(const std::string& endpoint) {
  static const auto* const form = new std::regex(  // Threads may outlive main.
      R"((https?://s3(?:-fips)?(?:\.dualstack)?)(?:\.([a-z0-9-]+))?(\.amazonaws\.com(?:\.cn)?)/*)");
  std::smatch parts;
  if (!std::regex_match(endpoint, parts, *form)) return std::nullopt;
  return PublicEndpoint{parts[1], parts[2], parts[3]};
}

}  // namespace

Result<> check_s3_address(const StoreSettings& settings) {
  const std::string& location = settings.location;
  const std::string& endpoint = settings.endpoint;
  const std::string folder = location + (location.ends_with('/') ? "" : "/");
  if (!is_s3(settings) || folder == scheme || !check_folder(folder.substr(scheme.size()))) {
    return fail(Problem::bad_input, "'{}' names no bucket; write it as s3://bucket/prefix.",
                location);
  }
  if ((!endpoint.starts_with("http://") && !endpoint.starts_with("https://")) ||
      endpoint.size() > longest_endpoint_bytes) {
    return fail(Problem::bad_input,
                "{} needs an endpoint; give one like https://s3.eu-west-1.amazonaws.com.",
                location);
  }
  return {};
}

Result<> check_s3_settings(const StoreSettings& settings) {
  TRY(check_s3_address(settings));
  const std::string& location = settings.location;
  if (settings.access_key.empty() != settings.secret_key.empty()) {
    return fail(Problem::bad_input, "Give the access key for {} together with its secret key.",
                location);
  }
  if (settings.requester_pays && settings.access_key.empty() && !settings.looks_for_keys()) {
    return fail(Problem::bad_input,
                "Whoever pays for {} needs keys; add find_keys, a profile or an access key.",
                location);
  }
  return {};
}

std::pair<std::string, std::string> bucket_and_key(const std::string& url) {
  const std::string path = url.substr(scheme.size());
  const size_t slash = path.find('/');
  return {path.substr(0, slash), slash == path.npos ? "" : path.substr(slash + 1)};
}

bool is_region_name(const std::string& text) {
  return !text.empty() && text.size() < 64 &&
         text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == text.npos;
}

bool is_amazons(const std::string& endpoint) {
  std::string origin(origin_of(endpoint + "/"));
  if (origin.ends_with(":443")) origin.resize(origin.rfind(':'));
  return origin.ends_with(".amazonaws.com") || origin.ends_with(".amazonaws.com.cn");
}

std::string region_of(const StoreSettings& settings) {
  const auto named = as_public_endpoint(settings.endpoint);
  return named && !named->region.empty() ? named->region : settings.region;
}

std::string bucket_url(const StoreSettings& settings, const std::string& bucket,
                       const std::string& region) {
  std::string url = settings.endpoint.substr(0, settings.endpoint.find_last_not_of('/') + 1);
  const auto amazons = region.empty() ? std::nullopt : as_public_endpoint(url);
  if (amazons) url = amazons->service + "." + region + amazons->domain;
  if (!settings.virtual_hosts) return url + "/" + percent_encode(bucket);
  return url.insert(url.find("//") + 2, percent_encode(bucket) + ".");
}

std::string sts_endpoint_for(const StoreSettings& settings) {
  if (!is_amazons(settings.endpoint)) return settings.endpoint;
  const auto named = as_public_endpoint(settings.endpoint);
  return fmt::format("https://sts.{}{}", region_of(settings),
                     named ? named->domain : ".amazonaws.com");
}

}  // namespace patchcensus
