// Just enough of Unity's names for the sample component to compile. Nothing here is ever run.

namespace UnityEngine
{
    public struct Vector3 { public Vector3(float x, float y, float z) { } }
    public class Transform { public Vector3 position; }
    public class GameObject { public Transform transform; }
    public static class Input { public static float GetAxisRaw(string name) => 0; }

    public class MonoBehaviour
    {
        public Transform transform;
        public static T Instantiate<T>(T original) => original;
        public static void Destroy(GameObject target) { }
    }
}
