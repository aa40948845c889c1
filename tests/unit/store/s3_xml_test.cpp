#include "store/s3_xml.h"

#include <gtest/gtest.h>

namespace patchcensus {

TEST(S3Xml, NoMarkupHidesHowDeepItIs) {
  for (const char* level : {"<a>", R"(<a b="></">)", "<a b='/>'>", R"(<a=" b="/>">)",
                            R"(<a x"="/>">)", "<a><!-- > </a> -->", "<a><![CDATA[> </a> </a>]]>",
                            "<a><?x > </a></a> ?>", "<a><!DOCTYPE [ > </a></a> ]>"}) {
    std::string xml;
    for (int i = 0; i < 200'000; ++i) xml += level;
    EXPECT_EQ(s3_error_code(xml), "") << level;
  }
}

TEST(S3Xml, OrdinaryMarkupIsRead) {
  EXPECT_EQ(
      s3_error_code(R"(<?xml version="1.0"?><!-- it's --><Error xmlns = "http://a/" b='"'>)"
                    R"(<Empty /><Code>Slow</Code><Message><![CDATA[<"]]>it's</Message></Error>)"),
      "Slow");
}

}  // namespace patchcensus
