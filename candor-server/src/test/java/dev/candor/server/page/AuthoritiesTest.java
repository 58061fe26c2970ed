package dev.candor.server.page;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthoritiesTest {
  @ParameterizedTest
  @CsvSource({
    "shop.example, shop.example., true",
    "shop.example.:443, SHOP.Example, true",
    "shop.example:, shop.example:8080, true",
    "%73hop.example, shop.example, true",
    "b%C3%BCcher.example, xn--bcher-kva.example, true",
    "b\u00c3\u00bccher.example, XN--BCHER-KVA.example., true",
    "fa\u00c3\u009f.example, xn--fa-hia.example, true",
    "[::1]:80, [0:0:0:0:0:0:0:1], true",
    "[2001:DB8::a], [2001:0db8:0::A]:443, true",
    "a..b%, A..B%, true",
    "shop.example, www.shop.example, false",
    "shop.example, '', false",
    "[::1], [::2], false",
    "[::1], [, false"
  })
  void hostsAreComparedInAnySpelling(String first, String second, boolean expected) {
    assertThat(Authorities.mayHaveSameHost(first, second)).isEqualTo(expected);
    assertThat(Authorities.mayHaveSameHost(second, first)).isEqualTo(expected);
  }
}
