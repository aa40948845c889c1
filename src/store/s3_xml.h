// The XML documents that S3 answers with, such as an error or one page of a listing.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/http_client.h"
#include "store/store.h"

namespace patchcensus {

struct S3Page {
  std::vector<ObjectInfo> objects;
  std::vector<std::string> prefixes;
  std::string next_token;  // Empty on the last page.
};

// Nothing if it is not a whole answer to ListObjectsV2.
[[nodiscard]] std::optional<S3Page> parse_s3_page(const std::string& xml);

// `path` is such as "Error.Code". Empty if there is no such element.
[[nodiscard]] std::string xml_text(const std::string& xml, const std::string& path);

// Such as "NoSuchKey". Empty if it is not an S3 error.
[[nodiscard]] std::string s3_error_code(const std::string& xml);

// Such as "400 ExpiredToken (The provided token has expired)".
[[nodiscard]] std::string describe_refusal(const HttpResponse& response);

void hide_secret(std::string& text, std::string_view secret);

}  // namespace patchcensus
