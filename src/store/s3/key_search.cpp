#include "store/s3/key_search.h"

#include <algorithm>
#include <cstring>
#include <ctime>

#include "base/json.h"
#include "base/text.h"
#include "net/url.h"
#include "store/files.h"
#include "store/s3/profile.h"
#include "store/s3_xml.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr int most_chained_roles = 8;

std::string either(const std::string& chosen, const std::string& usual) {
  return chosen.empty() ? usual : chosen;
}

std::string with_slash(const std::string& url) {
  return url.ends_with('/') ? url : url + "/";
}

// Such as 2026-01-31T12:00:00Z, or 2026-01-31T13:00:00.123+01:00.
std::optional<std::chrono::sys_seconds> parse_time(const std::string& text) {
  std::tm time{};
  const char* rest = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &time);
  if (rest == nullptr) return std::nullopt;
  rest += std::strspn(rest, ".0123456789");
  if (*rest != '\0' && strptime(rest, "%z", &time) == nullptr) return std::nullopt;
  const std::chrono::seconds offset(time.tm_gmtoff);
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&time))) - offset;
}

// Below, an error's message is only the reason, until from() makes a sentence of it.
Result<FoundKeys> from(const std::string& origin, const Result<FoundKeys>& found) {
  if (found) return FoundKeys{found->keys, origin, found->expiry};
  const auto& [problem, reason] = found.error();
  return fail(problem == Problem::unavailable ? problem : Problem::denied,
              "No keys for S3 came from {}: {}{}", origin, reason,
              reason.ends_with('.') ? "" : ".");
}

Result<FoundKeys> checked(const AwsKeys& keys, const std::string& expiry = "") {
  if (keys.access_key.empty()) return fail(Problem::denied, "the access key is missing");
  if (keys.secret_key.empty()) return fail(Problem::denied, "the secret key is missing");
  if (std::ranges::any_of(keys.access_key + keys.session_token,
                          [](unsigned char letter) { return letter < ' '; })) {
    return fail(Problem::denied, "a key holds a control character");
  }
  if (expiry.empty()) return FoundKeys{keys};
  const auto time = parse_time(expiry);
  if (!time) return fail(Problem::denied, "Expiration is not a time like 2026-01-31T12:00:00Z");
  if (time->time_since_epoch().count() > std::time(nullptr)) return FoundKeys{keys, "", time};
  return fail(Problem::denied, "its keys expired at {}; renew them, or set this machine's clock",
              expiry);
}

// A process says SessionToken where a container and an instance say Token.
Result<FoundKeys> keys_in_json(const std::string& text) {
  const Json json = Json::parse(text, nullptr, false);
  if (!json.is_object()) return fail(Problem::denied, "its answer is not a JSON object");
  const auto field = [&](const char* name) {
    return json.contains(name) && json[name].is_string() ? json[name].get<std::string>() : "";
  };
  return checked({field("AccessKeyId"), field("SecretAccessKey"),
                  either(field("SessionToken"), field("Token"))},
                 field("Expiration"));
}

Result<std::string> ask(HttpRequest request, const std::string& secret = "") {
  request.timeout = 10s;
  TRY_ASSIGN(HttpResponse response, http_call(request));
  if (response.status == 200) return std::move(response.body);
  hide_secret(response.body, secret);
  // STS says 400 when it throttles, or cannot reach the provider of an identity.
  const std::string code = xml_text(response.body, "ErrorResponse.Error.Code");
  const bool may_pass = response.status >= 500 || response.status == 429 ||
                        code.starts_with("Throttl") || code == "IDPCommunicationError";
  return fail(may_pass ? Problem::unavailable : Problem::denied, "{} answered {}",
              without_secrets(request.url), describe_refusal(response));
}

Result<std::string> read_token(const std::string& file) {
  return read_file(file).map([](const std::string& text) { return std::string(trimmed(text)); });
}

// The caller shows who it is with other keys, or else with the token of a web identity.
Result<FoundKeys> assume_role(const KeySearch& search, Profile role, const AwsKeys* caller) {
  const std::string action = caller != nullptr ? "AssumeRole" : "AssumeRoleWithWebIdentity";
  std::string token;
  if (caller == nullptr) {
    TRY_ASSIGN(token, read_token(role["web_identity_token_file"]));
  }
  std::string form = "Action=" + action + "&Version=2011-06-15";
  for (const auto& [name, value] :
       {std::pair("RoleArn", role["role_arn"]),
        {"RoleSessionName", either(role["role_session_name"], "patchcensus")},
        {"ExternalId", role["external_id"]},
        {"DurationSeconds", role["duration_seconds"]},
        {"WebIdentityToken", token}}) {
    if (!value.empty()) form += fmt::format("&{}={}", name, percent_encode(value));
  }
  const std::string chosen = either(variable("AWS_ENDPOINT_URL_STS"), variable("AWS_ENDPOINT_URL"));
  HttpRequest request{.method = "POST",
                      .url = with_slash(either(chosen, search.sts_endpoint)),
                      .headers = {"content-type:application/x-www-form-urlencoded"},
                      .body = form,
                      .tls = {.ca_file = search.ca_file},
                      .connect_timeout = 10s};
  if (caller != nullptr) {
    const auto host = split(request.url, '.');  // As in https://sts.eu-west-1.amazonaws.com/.
    const bool names_region = host.size() > 3 && host[2] == "amazonaws";
    sign(request, *caller, names_region ? host[1] : search.region, "sts", std::time(nullptr));
  }
  TRY_ASSIGN(const auto xml, ask(request, caller != nullptr ? caller->session_token : token));
  const auto field = [&](const char* name) {
    return xml_text(xml, fmt::format("{0}Response.{0}Result.Credentials.{1}", action, name));
  };
  return checked({field("AccessKeyId"), field("SecretAccessKey"), field("SessionToken")},
                 field("Expiration"));
}

std::string container_url() {
  const std::string path = variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
  return path.empty() ? variable("AWS_CONTAINER_CREDENTIALS_FULL_URI")
                      : "http://169.254.170.2" + path;
}

// Without TLS, the token and the keys may travel only within this machine, or to ECS's or EKS's
// agent on it.
bool is_safe_for_keys(const std::string& url) {
  constexpr std::array hosts{"127.0.0.1",     "localhost",      "[::1]",
                             "169.254.170.2", "169.254.170.23", "[fd00:ec2::23]"};
  return url.starts_with("https://") || std::ranges::any_of(hosts, [&](const std::string& host) {
           return url.find('@') == url.npos && (url.starts_with("http://" + host + ":") ||
                                                (url + "/").starts_with("http://" + host + "/"));
         });
}

Result<FoundKeys> ask_container() {
  HttpRequest request{.url = container_url(), .skips_proxy = true};
  if (!is_safe_for_keys(request.url)) {
    return fail(Problem::denied,
                "AWS_CONTAINER_CREDENTIALS_FULL_URI must have https, or name this machine");
  }
  std::string token = variable("AWS_CONTAINER_AUTHORIZATION_TOKEN");
  if (const std::string file = variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"); !file.empty()) {
    TRY_ASSIGN(token, read_token(file));
  }
  if (!token.empty()) request.headers.push_back("Authorization: " + token);
  return ask(request, token).and_then(keys_in_json);
}

// By version 2 of the metadata service, which every instance has.
Result<FoundKeys> ask_instance(const KeySearch& search) {
  const std::string endpoint = metadata_endpoint(search);
  if (endpoint.empty()) return fail(Problem::denied, "it is turned off, or the server is not AWS");
  HttpRequest request{.method = "PUT",
                      .url = endpoint + "latest/api/token",
                      .headers = {"X-aws-ec2-metadata-token-ttl-seconds: 60"},
                      .skips_proxy = true};
  const auto token = ask(request);
  if (!token) {
    const auto& [problem, reason] = token.error();
    return fail(problem,
                "{}{} A container needs a hop limit of 2. Nor are there keys in the environment or "
                "in a profile.",
                reason, reason.ends_with('.') ? "" : ".");
  }
  request.method = "GET";
  request.url = endpoint + "latest/meta-data/iam/security-credentials/";
  request.headers = {fmt::format("X-aws-ec2-metadata-token: {}", trimmed(*token))};
  const auto role = ask(request, *token);
  if (!role)
    return fail(role.error().problem, "{}; give the instance a role", role.error().message);
  request.url += percent_encode(trimmed(*role), "-._+=,@");
  return ask(request, *token).and_then(keys_in_json);
}

// By the names that a profile's credential_source has for them.
Result<FoundKeys> keys_of_place(const KeySearch& search, std::string_view place) {
  if (place == "EcsContainer") return from("the container's role", ask_container());
  if (place == "Ec2InstanceMetadata") return from("the instance's role", ask_instance(search));
  if (place != "Environment") {
    return fail(Problem::denied, "its role needs a source_profile or a known credential_source");
  }
  return from("the environment",
              checked({variable("AWS_ACCESS_KEY_ID"), variable("AWS_SECRET_ACCESS_KEY"),
                       variable("AWS_SESSION_TOKEN")},
                      variable("AWS_CREDENTIAL_EXPIRATION")));
}

// Problem::not_found if it says nothing of keys.
Result<FoundKeys> own_keys_of(Profile profile) {
  if (profile.contains("aws_access_key_id")) {
    return checked({profile["aws_access_key_id"], profile["aws_secret_access_key"],
                    profile["aws_session_token"]});
  }
  if (profile.contains("credential_process")) {
    return run_credential_process(profile["credential_process"]).and_then(keys_in_json);
  }
  if (profile.contains("sso_session") || profile.contains("sso_start_url")) {
    return fail(Problem::denied,
                "it needs single sign-on; use a second profile with credential_process = aws "
                "configure export-credentials --profile NAME");
  }
  return fail(Problem::not_found, "it has no keys, role or credential_process");
}

Result<FoundKeys> keys_of_profile(const KeySearch& search, const std::string& name, int roles = 0) {
  TRY_ASSIGN(Profile profile, read_profile(name));
  if (profile.contains("web_identity_token_file")) return assume_role(search, profile, nullptr);
  if (!profile.contains("role_arn")) return own_keys_of(profile);
  if (roles == most_chained_roles) return fail(Problem::denied, "source_profile goes in a circle");
  const std::string source = profile["source_profile"];
  auto caller = source.empty()   ? keys_of_place(search, profile["credential_source"])
                : source == name ? own_keys_of(profile)
                                 : keys_of_profile(search, source, roles + 1);
  if (caller) return assume_role(search, profile, &caller->keys);
  if (caller.error().problem != Problem::not_found) return caller;
  return fail(Problem::denied, "its source_profile '{}' is missing or has no keys", source);
}

}  // namespace

std::string metadata_endpoint(const KeySearch& search) {
  if (in_lower_case(variable("AWS_EC2_METADATA_DISABLED")) == "true") return "";
  const std::string chosen = variable("AWS_EC2_METADATA_SERVICE_ENDPOINT");
  if (!chosen.empty()) return with_slash(chosen);
  return search.is_for_amazon ? "http://169.254.169.254/" : "";
}

Result<FoundKeys> find_keys(const KeySearch& search) {
  if (search.profile.empty()) {
    if (!variable("AWS_ACCESS_KEY_ID").empty()) return keys_of_place(search, "Environment");
    if (const std::string file = variable("AWS_WEB_IDENTITY_TOKEN_FILE"); !file.empty()) {
      const Profile role{{"web_identity_token_file", file},
                         {"role_arn", variable("AWS_ROLE_ARN")},
                         {"role_session_name", variable("AWS_ROLE_SESSION_NAME")}};
      return from("the web identity in " + file, assume_role(search, role, nullptr));
    }
  }
  const std::string named = either(search.profile, variable("AWS_PROFILE"));
  const std::string profile = either(named, "default");
  const auto found = keys_of_profile(search, profile);
  if (found || found.error().problem != Problem::not_found || !named.empty()) {
    return from(fmt::format("the profile '{}'", profile), found);
  }
  if (!container_url().empty()) return keys_of_place(search, "EcsContainer");
  if (!metadata_endpoint(search).empty()) return keys_of_place(search, "Ec2InstanceMetadata");
  return fail(Problem::not_found, "No keys for S3 are in the environment, a profile or a role.");
}

}  // namespace patchcensus
