// Parses an HTTP request, and keeps only the headers that the API uses. Beast's own parser would
// allocate memory for each of the 4,000 headers that fit in a request without a token.
#pragma once

#include <utility>  // Boost 1.74's Asio forgets it.

#include <boost/beast/http/basic_parser.hpp>

#include "api/exchange.h"

namespace patchcensus {

class RequestParser final : public boost::beast::http::basic_parser<true> {
 public:
  RequestHead head;
  bool expects_continue = false;
  bool is_http_1_0 = false;
  std::string body;

 private:
  using Text = boost::beast::string_view;
  using Code = boost::beast::error_code;
  using Field = boost::beast::http::field;

  void on_request_impl(boost::beast::http::verb /*verb*/, Text method, Text target, int version,
                       Code& /*error*/) override {
    is_http_1_0 = version < 11;
    head.method = std::string(method);
    head.target = std::string(target);
  }

  void on_field_impl(Field field, Text name, Text value, Code& /*error*/) override {
    using boost::beast::iequals;
    if (field == Field::authorization) head.authorization = std::string(value);
    if (field == Field::origin) head.origin = std::string(value);
    if (field == Field::range) head.range = std::string(value);
    if (field == Field::if_range) head.if_range = std::string(value);
    if (field == Field::accept_encoding) head.accept_encoding = std::string(value);
    if (field == Field::expect) expects_continue = !is_http_1_0 && iequals(value, "100-continue");
    if (iequals(name, "Patchcensus-Visitor")) head.visitor = std::string(value);
    if (iequals(name, "traceparent")) head.traceparent = std::string(value);
    if (iequals(name, "Patchcensus-Try")) head.try_of_call = std::string(value);
    if (iequals(name, "Idempotency-Key")) head.idempotency_key = std::string(value);
  }

  void on_header_impl(Code& /*error*/) override {
    if (!chunked()) head.content_bytes = content_length().value_or(0);
  }

  void on_body_init_impl(const boost::optional<uint64_t>& length, Code& /*error*/) override {
    body.reserve(length.value_or(0));
  }

  size_t on_body_impl(Text bytes, Code& /*error*/) override {
    body.append(bytes.data(), bytes.size());
    return bytes.size();
  }

  size_t on_chunk_body_impl(uint64_t /*remaining*/, Text bytes, Code& error) override {
    return on_body_impl(bytes, error);
  }

  void on_response_impl(int /*status*/, Text /*reason*/, int /*version*/,
                        Code& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, Text /*extensions*/, Code& /*error*/) override {}
  void on_finish_impl(Code& /*error*/) override {}

  // Only in newer versions of Boost does this override anything.
  void on_trailer_field_impl(Field /*field*/, Text /*name*/, Text /*value*/, Code& /*error*/) {}
};

}  // namespace patchcensus
