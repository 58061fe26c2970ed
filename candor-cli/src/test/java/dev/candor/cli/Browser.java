package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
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
    emulateScreen(1280, 900);
    open(url);
  }

  public void open(URI url) {
    driver.get(url.toString());
  }

  public void emulateScreen(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", width < height));
  }

  /** Writes the whole page to {@code target/screenshots/NAME.png}. */
  public void saveScreenshot(String name) {
    Object image =
        driver
            .executeCdpCommand("Page.captureScreenshot", Map.of("captureBeyondViewport", true))
            .get("data");
    try {
      Files.write(
          Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png"),
          Base64.getDecoder().decode((String) image));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the value of a JavaScript expression, after waiting if it is a promise. */
  public Object evaluateExpression(String expression) {
    return driver.executeScript("return " + expression);
  }

  void submitText(String selector, String text) {
    RENDERING.until(() -> driver.findElement(By.cssSelector(selector)).isDisplayed());
    driver.findElement(By.cssSelector(selector)).clear();
    driver.findElement(By.cssSelector(selector)).sendKeys(text + "\n");
  }

  public void awaitText(String selector, String expected) {
    RENDERING.untilAsserted(() -> assertThat(readText(selector)).contains(expected));
  }

  public void awaitPattern(String selector, String expected) {
    RENDERING.untilAsserted(() -> assertThat(readText(selector)).containsPattern(expected));
  }

  public void awaitElementCount(String selector, int expected) {
    RENDERING.untilAsserted(
        () -> assertThat(driver.findElements(By.cssSelector(selector))).hasSize(expected));
  }

  @Override
  public void close() {
    driver.quit();
  }

  /** Reads in one step, because a page may replace the element at any time. */
  private String readText(String selector) {
    return ((String)
            driver.executeScript(
                "const element = document.querySelector(arguments[0]); return element?.checkVisibility() ? element.innerText : ''",
                selector))
        .replaceAll("\\t+", " ");
  }

  /** Returns the program's file on PATH, or skips the test. */
  public static File findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new TestAbortedException(name + " is not on PATH"));
  }
}
