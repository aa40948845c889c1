#include "net/aws_signature.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

// The keys and the answer are those of the example in S3's documentation.
TEST(AwsSignature, IsThatOfAmazonsExampleOfAListing) {
  const HttpRequest request{.url = "https://examplebucket.s3.amazonaws.com/?max-keys=2&prefix=J",
                            .aws_region = "us-east-1",
                            .aws_access_key = "AKIAIOSFODNN7EXAMPLE",
                            .aws_secret_key = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"};
  EXPECT_TRUE(aws_headers(request, 1369353600)
                  .back()
                  .ends_with("34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"));
}

}  // namespace
}  // namespace patchcensus
