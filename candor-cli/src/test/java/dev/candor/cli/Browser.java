package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import org.awaitility.core.ConditionFactory;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.opentest4j.TestAbortedException;

/**
 * A page in headless Chromium. The test is skipped unless chromium and chromedriver are on PATH.
 */
public final class Browser implements AutoCloseable {
  private static final ConditionFactory RENDERING = await().atMost(Duration.ofSeconds(30));

  private final ChromeDriver driver;

  public Browser(URI url) {
    ChromeOptions options = new ChromeOptions().setBinary(findProgram("chromium"));
    options.setAcceptInsecureCerts(true);
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--disable-dev-shm-usage",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
    driver.get(url.toString());
  }

  /** Returns the value of a JavaScript expression, after waiting if it is a promise. */
  public Object evaluateExpression(String expression) {
    return driver.executeScript("return " + expression);
  }

  void submitText(String selector, String text) {
    RENDERING.until(() -> driver.findElement(By.cssSelector(selector)).isDisplayed());
    driver.findElement(By.cssSelector(selector)).sendKeys(text + "\n");
  }

  public void awaitText(String selector, String expected) {
    RENDERING.untilAsserted(
        () ->
            assertThat(driver.findElement(By.cssSelector(selector)).getText()).contains(expected));
  }

  void awaitElementCount(String selector, int expected) {
    RENDERING.untilAsserted(
        () -> assertThat(driver.findElements(By.cssSelector(selector))).hasSize(expected));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new TestAbortedException(name + " is not on PATH"));
  }
}
